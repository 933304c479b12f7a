# A query with a relative mount was an internal error

An independent tester (a model) found it. `POST /v1/queries` answered 500.

**Cause.** The query was converted to a pipeline's request outside the code that turns mistakes in JSON into refusals.

**Fix.** `Request.convert` does both, also for `diff`.

**Cost.** None.

**Test.** `ProjectsTest`, which sends a relative mount.
