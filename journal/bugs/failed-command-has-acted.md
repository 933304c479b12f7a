# Commands that had failed took effect

**Found by** an independent tester (a model), in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| On a full warehouse `series advance` exited with 1, and invoice 1 was followed by 5001. Meanwhile `status` showed 5000. | The ledger had moved, and the logbook's error became the command's. | Exit 3, with a word that the series is set. `status` shows a move once the logbook has it. |
| In a bucket that forbids deleting, `index forget` exited with 1, and the next night billed the rows again. | The error of clearing up became the command's. | It succeeds, and says that the files stay. |
| A repeated `index forget` was refused for a running night. Then the first try's entry landed, and that night billed the rows again. | Nothing had taken the entry's number. | A repeat first writes an empty entry. So the first one has either landed, and is seen, or never can. |

The first two let a later step's error speak for the whole command. The same held for any failed write of an adoption's or a forgetting's entry, which can still land. All
of those now give exit 3, in `Publisher.record`.

**Cost.** On a warehouse that takes no writes, these commands try until their patience ends.

**Test.** `RepeatedRequestsTest.aChangeThatHasActed...` and `.aForgettingStandsThough...`.
