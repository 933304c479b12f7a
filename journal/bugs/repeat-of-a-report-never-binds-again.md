# The repeat of a report gave exit code 3 for good after its night was corrected

**Found by** an independent tester (a model).

**How it showed.** A report summed `fee` over the nights. One was replaced by a run that calls it `fee_cents`, and the same command was then told to ask again for ever.

**Cause.** A repeat is bound against `published/` as it is now. [The way round binding](roll-up-of-retired-nights-cannot-be-repeated.md) knew only of retired nights.

**Fix.** It now serves every published reader whose unchanged SQL no longer binds, unless input files are missing, which may come back. Without input files the repeat gets its run. With them it
is refused with exit code 2 and sent to `output`, which stays a known issue.

**Weighed.** Binding against the runs that the report saw would compare its input too, but only until the replaced night is retired. It was not built.

**Test.** `EarlierRunsTest.soCanOneWhoseNightWasReplacedWithOtherColumns`, which failed before.
