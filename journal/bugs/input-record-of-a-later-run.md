# An upgrade could commit a night that had been refused

**Found by** reading the code.

**How it showed.** In a log of 0.4.0 a commit was refused as a second bill, and its leader died before it logged that. The same files were then
submitted with `--again`, which wrote the same record of the input. An upgrade before that run's commit took the record as proof that the first had committed.

**Cause.** Only earlier runs were considered as other writers of the record.

**Fix.** If a later entry commits another run with that record, or admits the same digest with `--again` or in place of another key, nothing shows the outcome.
The run then fails and its numbers go to no run, as in the other such cases. A manifest or a logbook entry still proves the commit, and every stored sample keeps its outcomes.

**Test.** `FormerLogTest.recordOfTheInputProvesNothingIfALaterRunMayHaveWrittenIt`.
