# Rows that look like totals doubled the time of a scan

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** A CSV file with empty first fields, or with `Total Oil` in every record, took twice the processor time of 0.18.0.

**Cause.** Once [the budgets](total-among-look-alikes.md) were gone, each such row went through several streams and patterns to be cleared.

**Fix.** Plain loops clear it, a plain decimal needs no pattern, and the verdicts on the last 256 labels are remembered.

These are processor seconds of one scan of 400,000 records, in a new process and then in its seventh and eighth scan. Each has the range of three processes, which ran in turn on a busy machine. The last column includes [the wider search for totals](total-among-credits-or-with-a-late-label.md).

| File | 0.18.0, first | Later | 0.19.0, first | Later | Now, first | Later |
|---|---|---|---|---|---|---|
| Plain | 0.57 to 0.77 | 0.05 to 0.09 | 0.40 to 0.76 | 0.04 to 0.07 | 0.51 to 0.66 | 0.03 to 0.13 |
| Empty first fields | 0.81 to 0.96 | 0.12 to 0.19 | 1.67 to 2.32 | 0.20 to 0.44 | 0.93 to 1.11 | 0.15 to 0.26 |
| All `Total Oil` | 4.4 to 5.1 | 1.5 to 2.8 | 5.9 to 6.4 | 2.3 to 3.7 | 3.7 to 4.1 | 0.6 to 1.4 |
| Lines of 180 bytes | 0.78 to 1.22 | 0.08 to 0.15 | 0.67 to 1.13 | 0.09 to 0.17 | 0.82 to 1.23 | 0.11 to 0.18 |

Empty first fields still cost about a fifth more than in 0.18.0, which stopped looking after 10,000 of them.

**Test.** None holds the time. `CsvEndLinesTest` holds the verdicts.
