# The wrong answers that 0.17.0 left, and what ending them all cost

## Columns that a lambda chooses

`round(0.03 - COLUMNS(lambda c: ...) / 1.2, 2)` was a cent off beside a FLOAT. The FLOAT was not the cause. DuckDB replaces the star inside the first copy of such a `COLUMNS` before it compares the second with it,
so two copies never bind. Every exact form that needs an operand twice then fell back to DOUBLEs. By the code, that includes `min` and `max` without any FLOAT.

| Option | Outcome |
|---|---|
| Refuse the formula | Not built. It is a few lines, but stops a sound report. |
| Use the `COLUMNS` once, and give up the FLOAT's type | Not built. It changes a published type, and leaves `min` and `max`. |
| Have `error(...)` raise the names in a trial | Failed. DuckDB takes no volatile call in a `COLUMNS`. |
| Ask in a trial for one column whose name spells all the names, and write them out as a list | Chosen (`ChosenColumns`). Like a macro, the list is kept only if the plan stays the same. |

The names come from the text of DuckDB's error. If a later DuckDB stops quoting the missing column, `ExactCentsTest` fails.

## A quotient of another row

We put a tie that DOUBLEs miss into 78 further forms. Many that missed it have a DOUBLE in them, or a function that computes one. But `lag`, `first`, `arg_max`, `TRY` and their kin only pass on one of their argument's values, as `CASE` does.
The change of a unit price, `round(a / b - lag(a / b) OVER w, 2)`, is an ordinary report, and subtracts where the rule for single quotients cannot help. These calls now carry the fraction as `CASE` does.
It passes as text, which [took seven times as long](exact-cents.md#the-cost) under `coalesce`. We did not time it here.

These stay DOUBLEs, as the manual says: a subquery's result, a key of `GROUP BY`, an element of a list, `median`, and other functions such as `power`, `divide` and `weighted_avg`.
So does a cast by `cast_to_type`, or to a type with its schema. A subquery could carry the fraction too, but its `ORDER BY 1`, `UNION` and aliases would each need a case.

## A list that names a missing file

A night was billed short although its own `SHA256SUMS` named the file that had not come. [We had allowed that on purpose](bugs/incomplete-delivery-billed-short.md), since a list may cover other machines or archived files.
But `b.csv.sha256` without its file was refused already, and another machine's copy already serves there. A short bill is silent, while the refusal has three ways on. So it is refused now, which changes a documented behaviour.

Our first version refused for every listed file that the path matches. A list at the root then stopped tonight for a day that had been archived. Now only the folders count from which other files are read.
That also passes over absolute names. The price is that only `--expect` notices a missing folder.

## Refusals that 0.15.0 did not have

[The comparison](checks-of-0.18.0.md#beside-0150) found twelve. We removed none, since each has only a worse alternative.

| Refusal | Why it stays |
|---|---|
| Ten ways of saving a CSV, in a report that only copies numbers that would be text | It is the [rule for columns](declared-csv-columns.md). 0.15.0 refused the sum of the same files. To copy them without judging the SQL, we would also have to publish 9,50 as more than 10,25. |
| `round(greatest(*COLUMNS(...)) / 3, 2)` without an alias, in a subquery | Its rewritten column would get another name. An alias is the way on. |
| A rounded sum with a quotient above 10^38 | It would need a fourth aggregate in every sum of quotients. The manual gives the bound. |

So "no report is refused" does not hold for the last two. The other open bugs all refuse, delay or fail aloud, except pyiceberg's own.

## The source is longer

The goal was a shorter source, and **it is missed by about 2,100 lines.** These are the lines of `src/main` that the rules' own commits added and deleted since 0.15.0, by `git show --numstat`. A commit with two subjects counts for its main one.

| Rule | Added | Deleted | Net |
|---|---|---|---|
| Declared CSV columns | 864 | 1,953 | -1,089 |
| No key from the instant | 145 | 1,203 | -1,058 |
| The untyped column | 146 | 499 | -353 |
| Skips | 278 | 308 | -30 |
| **Rules that replaced an analysis** | **1,433** | **3,963** | **-2,530** |
| Exact cents | 2,544 | 176 | 2,368 |
| Stale tables and adoptions | 1,009 | 163 | 846 |
| Deliveries, and the advice after a late file | 574 | 98 | 476 |
| Time, intervals, Iceberg and bounds | 433 | 91 | 342 |
| Remembered numbers and conditional writes | 361 | 23 | 338 |
| Aliases and hard links | 229 | 92 | 137 |
| The guessed integer | 168 | 39 | 129 |
| **Rules where there was nothing** | **5,318** | **682** | **4,636** |
| **All** | **6,751** | **4,645** | **2,106** |

Without exact cents the source would be 262 lines shorter. [Their cheap design](exact-cents.md#the-options), which reads 15 digits of a DOUBLE, leaves wrong cents. All of `src/main` grew by about 30,000 lines in that time, so other features made over nine tenths of the growth.

Every class that the rules were to replace is gone. We searched the compiled modules of SQL, input, planning and the ledger for methods that nothing calls, and their source for fields of records that nothing reads.
The rules had left one dead method, of three lines.
