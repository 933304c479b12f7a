# A test's one denial was used up by another request

**Who found it.** CI.

**How it showed.** `RefusedWritesTest.aRefusalThatPassesFailsNoRun` expected a refusal, and the repeat succeeded.

**Cause.** The test was wrong. It denied one listing, and a background check or the second copy of a slow read could take that denial.

**Fix.** The first mend denied all listings during the call. An independent reader (a model) found that less strict, since it no longer tried a refusal that is gone at the next request. The test now also places single denials until one meets the repeat.

**Test.** The test itself.
