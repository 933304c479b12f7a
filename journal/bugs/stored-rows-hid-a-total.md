# A prepared night billed a line of totals that an unprepared one refused

- **Found by** reading, when stored rows were built. It was noted as a limit, and had no test.
- **How it showed.** Two readers of one CSV file took kinds 7 and 8. Five records of `Total Oil` had kind 8, and a later true total had kind 7. Unprepared, the run was refused. After `prepare` it published the total as a record.
- **Cause.** A scan tests only its first four suspects, among the rows that its filters pass. `prepare` has the widest filter and the longest split, so it had spent them. The verdicts on trailers, notes and second headers
  also depend on the filter, and on where a window begins.
- **Fix.** A reader says whether it has let any such suspect pass (`FileRows.hasDoubts`), and that split is not stored. This replaces the narrower rule for lines that a later step excuses.
- **Test.** `WhatIsStoredTest.norALineThatANarrowerScanWouldRefuse`, which failed without the rule.

The price is that such files are read at the close, also those with a dropped trailer that does not fit the declared types. Verdicts by the file alone would avoid that, but every split would have to test every suspect before it, each by reading the file again.
Two unprepared runs with different splits can still differ on a fifth suspect. Stored rows no longer add to that.
