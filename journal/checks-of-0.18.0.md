# The checks of 0.18.0

## The scripts of known bugs

| Scripts | On `79cc4690`, at loads of up to 130 | On `acd96a2b`, which is the release but for its number |
|---|---|---|
| 28 wrong answers of 0.15.0 | 27 hold | 27 hold |
| 4 of stores and lost work | All hold | All hold |
| 235 bugs of earlier releases | 225 hold | Not run |
| 12 limits | All still show | Not run |

The other eleven are [those that 0.17.0 had outdated](checks-of-0.17.0.md#the-scripts-of-known-bugs), and we ported them again as that entry describes. Ten ports held on `413710a6`, and that of `flipped-bit` on `acd96a2b` too.

- `first-worker-back` could not tell in two tries at a load of about 65, since its 16 workers did not come back together. Nor could the original on 0.15.0 at that load. At a load of 11 to 31 it held on `acd96a2b`, with 4.2 s against 3.9, where twice is the limit.
- Our first port of `reference-differs` expected exit 2 for `_south.csv`. The refusal has exit 1, so the port now takes any refusal that names the file.
- A second reader found nine ports as strict as their originals. That of `reference-differs` would have passed if the reference failed under `[!_]*.csv`. It now demands exit 0 there, and held on `acd96a2b`.
- The port of `codes-merge` drops the original's report, as the rule for columns intends. That a report merges `1.1` and `1.10` is a stated limit.

## The main job

`generate --events 25e6 --seed 814679742` was settled on `79cc4690` by two new clusters of three workers. All seven tables equalled those of stock DuckDB 1.5.1 on both.
The unprepared run fetched 1,407 MB. The prepared one reused 901 files, and fetched 36 MB.

`ExactCentsTest`, with its seeded formulas against fractions, passed with [both fixes of cents](wrong-answers-in-the-end.md). So did `CarriedBalanceTest`, which repairs five nights from the second by the refusal's advice.

## Beside 0.15.0

Each pipeline ran on a cluster of either build, and we compared exit codes, types and rows. The new build was `79cc4690`, and had the second fix of cents for the last row.

| Pipelines | Equal rows | Both refuse | Newly refused | Other |
|---|---|---|---|---|
| 37 cases that 0.2.0 misread | 19 | 18 | 0 | |
| A depot's CSV in 70 ways of saving it: declared, with an index | 50 | 20 | 0 | |
| The same, undeclared and summed | 49 | 20 | 0 | One now runs. |
| The same, undeclared and copied | 52 | 8 | 10 | |
| 63 reports that round quotients | 58 | 1 | 2 | Two have a cent more, where 37.91 / 2 is a tie. |
| 56 reports that round through `lag`, `first` and their kin | 35 | 6 | 0 | Fifteen have that cent. |

Each of the 37 cases has the rows or the error that its note calls right, except one whose three equal files are refused as copies by both builds. The case with two nights ran only its first. Three of the 70 files have names that our path did not match.
[The twelve new refusals](wrong-answers-in-the-end.md#refusals-that-0150-did-not-have) stay. **The report that now runs takes `8 Jan 2027` for its latest day,** as a text and as DuckDB does. 0.15.0 refused it. That is the [stated limit](the-last-wrong-answers.md#short-years-and-flags-in-a-report) of reports on undeclared dates.

The examples still run: `ExamplesTest`, `WeekTest` and `UpgradedExamplesTest` passed on `835ed71d`.

## Trying to break the rules

A model that had written none of the earlier fixes tried them together with the features of 0.17.0. It spent a few minutes on each group, and not half an hour. Skips, Iceberg and changes of the clock had only their scripts.

| Group | Tried | Found |
|---|---|---|
| Cents | 78 forms around one tie | `lag`, `first`, `arg_max` and `TRY` lost the cent. Mended. |
| Keys | 24 ways to put the clock or a draw into a key, over JSON | Nothing |
| Deliveries | 12, in JSON, with `--exclude`, and changed after `prepare` | A file that `SHA256SUMS` names could be missing. Mended. |
| Declared columns | A bill after a report had stored its survey, and folder keys above JSON | Nothing |
| Stale tables | A partitioned balance of five nights, with and without a project | Nothing. The advice repaired both. |
| Numbers | A project's night after a restore of everything, and a forgotten `--cluster` | Nothing |

No other tester has seen those two mends.

## A second tester on the last changes

A model that had written none of these changes tried them on `27d0b751`, on one worker of 512 MB. It found no wrong row.
The three scripts of known bugs that we found on late or listed deliveries held, and so did `rarer-faults-of-embedded-duckdb`, which has a `lag`. Thirty scripts have a `GROUP BY`, and were not run for that.

| Change | Tried | Found |
|---|---|---|
| Cents through `lag`, `first`, `arg_max`, `TRY` and `COLUMNS` with a lambda | 43 formulas over 3,000 random rows, against Python's fractions. They had defaults, `IGNORE NULLS`, filters, macros and aliases. | Nothing. Stock DuckDB missed 8 to 342 rows of each. |
| Picks from the disk | 12 calls over 60,000 rows with about 300 MB of texts, long runs of NULLs and empty frames, against DuckDB. We did not confirm which path each took. | Nothing |
| Groups of texts | Six queries with empty texts, NULLs, and lengths around the size of a chunk and up to 270 KB. Two made over 300 MB of texts with `repeat`. | Those two ran out of memory. |
| A list that names a missing file | About 40 runs: `./`, `*`, CRLF, UTF-16, other folders, mounts, `--exclude`, `prepare` on half a night, a repeated key, and a next day that is half there | Five whole deliveries were newly refused. |

**Whole deliveries.** 0.15.0 ran all five. One had been unpacked after its list was made, and was read as a folder. That is mended, as the mirror of the rule for a file that was packed afterwards.
The other four lists spell a file in another way: with backslashes, with a third blank, with a size before the name, or with a decomposed umlaut. They are a known issue, and the refusal names the file and a way on.
We thought of ignoring a list that does not name every file of its folder. But then one stray file would let a short night be billed.

A wrong guess was that tomorrow's half delivery refuses today's run. That holds only where the filter rules out no folder, as for CSV without `columns`, or a filter on `filename`. With `columns` or Parquet, today ran.

**Memory.** The heap ends in `Evaluator`, which gathers the computed texts of a whole batch, and not in the groups. 0.15.0 failed on one of the two queries and finished the other, so that one is a step back whose cause we did not find.
Both finish with 1 GB, and the same texts are grouped in 512 MB if a file stores them. It is a known issue.
