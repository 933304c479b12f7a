# A void replacement showed a night and its correction together

**Found by** an independent tester (a model).

**How it showed.** `fix-1` replaced `night-1` and lost its files. `fix-2` replaced `fix-1`. After `void fix-1`, `published/*` showed
both `night-1` and `fix-2`.

**Cause.** `PublishedRuns` was built from committed runs alone, so the chain ended at the void one.

**Fix.** Void runs stay as links, also in a ledger that is rebuilt from the warehouse. Rewriting `replaces` at the void was the first idea,
but a path that matches only the void run's key would then have lost the night, and ledgers that already have such a chain would have kept it.
For the same reason, a run whose replacement is not yet visible is retired only with `--forget`.

**Test.** `UnpublishedTest.voidRunStaysALinkBetweenWhatItReplacedAndWhatReplacesIt`.
