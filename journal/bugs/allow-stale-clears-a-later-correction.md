# `--allow-stale` cleared a correction that nobody had seen

An independent tester (a model) found it in 0.18.0. A night was corrected again while a report with the option ran. The report was queued again and cleared that fault too, so the next night carried 300.00 for 650.00.

**Cause.** What the option accepts was worked out anew at each start.

**Fix.** The ledger notes the last turn when it admits the run, and refuses it for a table that has gone stale since. Times of admission would not do, as a correction can be admitted first and commit later.

**Cost.** One more number in the run's terms.

**Test.** `StaleTablesTest.allowStaleCoversNoCorrectionThatCameAfterIt`.
