Superseded by [billing once by declaration](../billed-once.md).

# `--replaces` refused a correction, or lost or doubled bills

**Found by** an independent tester (a model), and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A correction with a new date of invoice was refused | Any other date was another night | It passes if it would be refused as a second bill, has no new times, and a day of its own or its key names the night |
| Another depot's run of the same day was replaced, with exit 0 | An equal date counted as proof | Not if another variable differs |
| The `--again` that a replacement needs also billed another run's rows twice | It ended all checks | There it passes only doubts and runs that shared rows with the replaced one, and a refusal states both objections |
| A correction took out a shipment that the next night had left out, unwarned | Only unique columns were ids, and all had to agree | Ids may repeat, and one that is mostly new each night suffices |

**Guessed wrongly.** To let any id suffice refused a sound correction of 30 rows, whose customers were unique too. To accept the same ids under a continued key let the next night's readings replace a night, as a second tester showed.

**What is left.** The key is still guessed from the samples. It is missed if a fifth of the records repeat a shipment and each also has an id of its own.

**Test.** `ReplacingTest`, `LabelsTest.aSecondDateIsALabelIfTheNightsOwnIsTheSame`.

**Undone: the new date of invoice.** Two testers (models) in turn showed that this let `--replaces` with a wrong key hide another night: readings under a shared due date, or usage beside
a larger table of customers. A first mend covered only readings whose every time is new. Lost bills are worse than one `--again`, so the rule of 0.6.0 is back.
`ReplacingTest.anotherDatesReadingsReplaceNoRunThoughBothAreDueOnOneDay` was written with that; the refusal is expected to fail in `UndecidableNightsTest`.
The correction in `LabelsTest.aSecondDateIsALabelIfTheNightsOwnIsTheSame` now gives `--again`.
