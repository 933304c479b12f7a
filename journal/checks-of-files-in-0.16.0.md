# Checks of the rules for files in 0.16.0

A tester (a model) who wrote none of them tried to break three rules: [declared CSV columns](declared-csv-columns.md), the [bare NULL](untyped-column-is-a-bare-null.md),
and the refusal of unfinished deliveries. Pipelines ran on local clusters, most of them on both 0.15.0 and the new code, and beside stock DuckDB 1.5.1.

| What ran | Outcome |
|---|---|
| 35 files that 0.2.0 misread, with and without an index | Without one, all results and messages are those of 0.15.0. With one, three are asked for a declaration. |
| A depot's CSV in 76 ways of saving it | With `columns` and an index, no result differs. Undeclared and only copied, ten are newly refused, all for numbers that would be text. Two maximums that were refused are now those of texts (`4 Jan 2027`, `12.5 kg`), as in DuckDB. |
| 57 columns of odd values: copied, ordered and billed | Each printed line was pasted and ran. |
| 27 pipelines on samples, guessed integers and codes | `+12` still joined the guessed 12. |
| 47 uses of a Parquet column without a type | One was wrong, in `lag`. |
| About 90 deliveries with checksums, hidden files and `_temporary` | Three kinds were billed short. |
| Three keys that 0.15.0 published and the new rules would refuse | Each repeat gave its run after the upgrade. |

## Found and mended

- **An unfinished table, read by its day.** Spark keeps `_temporary` at the top of a partitioned table. A path such as `t/day=1/*.csv`, or a filter that rules out the other days, starts its search below that, so the
  most usual nightly pipeline never saw it. `Listing.outside` now looks above every key folder in which a search starts, also above the input's root.
- **A list of checksums that the search does not pass.** `SHA256SUMS` at the input's root did not count for `events/*.csv`, nor beside a file that is named in full. The four usual names are now looked for in each folder above.
  That costs four listings a level in a bucket, made at once, and a list is read once for each folder that a filter keeps. Neither was timed.
- **Lists in other forms.** Tagged lines (`SHA256 (b.csv) = ...`), a single space, `b.csv.md5sum` and `SHA256SUMS.txt` were passed over in silence.
- **`lag(code, 1, '007')` over an untyped column gave 7,** where 0.15.0 gave `007`. DuckDB casts the default to the NULL type and fails, but Reckon holds that type as an INTEGER. Such a cast is now refused, unless it is of an INTEGER.
- **`+12` joined the guessed 12.** A plus makes a code in a CSV column, so it now does beside a guess too.
- **`sum(amount)` over `12,50` printed no line to paste,** because the binder fails before the columns are judged. That was 15 of the depot's 76 files, and is the first thing that a bill does.

## Found and left

- **"As in DuckDB" holds for most of a report, but not for short years and flags.** `1.1` and `1.10` in two files are one number there too. But DuckDB makes dates of `12/31/26` and truth values of `yes`. Here they stay text, so the
  latest day is wrong and `paid = 'true'` finds nothing, where 0.15.0 refused. Typing them as DuckDB does would change published types, and read `04.01.27` as a day of 2004. Refusing them would stop every report that only
  passes them on, which the rule promises not to do. It is a known issue.
- **Numbers beside `n/a`, decimal commas, and a number below an empty sample are refused even if they are only passed on.** 0.15.0 copied them rightly and refused to order them. A rule about the column cannot tell the two uses apart,
  so accepting the first would make 9,50 the maximum above 10,25 without a word. The refusal stays.
- **`month(day) = '01'` is refused** if any file has a guessed integer, even an unread one, and so is a declared `BIGINT` beside `012`. Telling them apart needs the tracing that was deleted. A cast is the way on.
- **The line to paste takes doubtful codes for values.** It advises `DECIMAL` for the tariffs `1.1` and `1.10`, and `BOOLEAN` for the country `NO`. The sentence before it names `VARCHAR`, and only the user knows.
  Its `DECIMAL(18,2)` is too narrow if another file has integers of 18 digits, which then fails the run.
- **Checksums that name no file here do not count:** `b.md5` with bare digits beside `b.csv`, or a list of the sender's absolute paths. Matching them would be a guess. The manual says how a list names files.
- **`12.0` and ` 12` still join the guessed 12,** as in DuckDB. They spell the number, and are no codes.
