# A source of keys that was away for seconds made a node anonymous

**Found by** an independent tester (a model), with a mock of a container's role that was away for 8 s.

**How it showed.** The run failed after 2 s with "Access Denied", and no message named the source.

**Cause.** The keys came from a chain that ended in anonymous requests. A chain cannot tell a source that is not configured from one that has failed.

**Fix.** The environment chooses one source, and its failure is that of a store which cannot be reached. A source that answers 403 fails the request at once, by name.
Nothing in the environment says whether a machine has a role. So a machine that has shown one keeps it, and until then a 403 is tried twelve times, each with a new search.
Keys are renewed at most once a second, since hundreds of requests learn together that theirs have expired.

**Tests.** `S3CredentialsTest`. The machine's role is a stand-in there; no real one was asked.

**Cost.** Without keys and without an endpoint, a private bucket is refused only after the twelve tries. A profile that cannot work holds a run, with its cause, where it used to be passed over.
