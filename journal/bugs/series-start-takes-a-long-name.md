# `series start` took a name beyond the limit

An independent tester (a model) found it in 0.18.0. Names of 201 and 5,000 bytes were started.

**Cause.** Only a run's new series were measured.

**Fix.** The operator's commands ask the same check for a new name. A recovery does not, since it must take whatever exists.

**Cost.** None.

**Test.** `LedgerStateTest`.
