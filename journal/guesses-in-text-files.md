# Guesses in text files that no budget or sample decides

Two guards of CSV gave answers that depended on how much they had looked at.

## Fractions

A report may leave its fractions undeclared. The tariffs `1.1` and `1.10` were kept apart within one sample, and merged across files.

| Option | Why it lost or won |
|---|---|
| Every pipeline declares its fractions | It ends the whole kind, but refuses nearly every first report, though most have only amounts. |
| Compare the samples of all files | It misses the ninth file, and whatever lies beyond a sample. |
| Refuse by what the SQL does with the column, as 0.15.0 did | That needs a trace through every operator, which 0.16.0 removed. |
| One padding for the column, checked by each scan | Chosen. Tasks share nothing, and yet no two spellings of one fraction can both pass. |

A fraction has the padding *p* if it is written with *p* decimals, or with more of which the last is not 0. So `12.50`, `9.95` and `1.125` have 2, and `12.5` and `9.95` have 1.
The samples choose *p*, and a later value with another fails the run and asks for the type. If all samples have two decimals and none ends in 0, both would do, and we take 2.
The first idea was the shortest length among the samples. That would fail random doubles, whose rare short values come after the sample.

Whole numbers are exempt, as they were within a file, so `2` and `2.0` are one. Two sources have two paddings, and are [refused where they meet as keys](bugs/codes-of-two-sources-merge.md).

A late `9.5` below a sample of only `9.99` still fails a report, since both paddings fit the sample. Taking the other would fail a late `12.50`. Letting each scan settle it would merge `1.1` of one file with `1.10` of another, which is worse than a refusal.
A sound answer needs each task to report what it saw, and its stored rows and checkpoints to carry that. We weighed that for 0.20.0, and did not build it.

## Totals

A test of a suspected total reads the file from its start, as text. There were at most 4 tests, 10,000 looks and 32 MiB, and later suspects passed.

Refusing at those budgets would have refused every file with five shipments of `Total Oil`. Refusing each label beside a gap by its look would have refused that customer's records without a note.
But a test already ended as soon as the lines above had ten times the suspect's amounts. `RecordsAbove` now keeps those running sums for all suspects of a scan, and reads on only as far as one needs.
An ordinary record is cleared by a file's first dozen lines. A suspect that is not cleared adds a tenth to the sums itself, so few can follow one another.
A label beside a gap, with no text of its own, may be the subtotal of a group. For it the running sums are read up to its line, and it is tested only if it is near its group's sum.
Among thousands of records of `Total Oil`, one is such a sum by chance. So a label with more words is [a name](bugs/customer-taken-for-a-total.md) once four of its lines were no sums.

| Bound | Beyond it |
|---|---|
| 500 tests in one piece of a file | The file is refused, and `only_records` is the way on. |
| The lines above have ten times the suspect's amounts, counting credits as positive | The line is a record, unless it has a label and [is their sum](bugs/total-among-credits-or-with-a-late-label.md). A label with further words counts for that only in a file's first MiB. |

The new test also showed that a total was missed if a record above it had a label in the same column, as `Total Oil` in the first. Such records were left out of the sum. Both sums are tried now.

Without a label, two stories have the same bytes. `,,3` below 1 and 2 is a subtotal, or it is a walk-in customer's three parcels, and small counts meet such sums in many of a night's files.
We refuse from three addends if no record above has any of the line's gaps, and from ten otherwise. Below that it stays a record, and a unique index on the id is what fails the run.
