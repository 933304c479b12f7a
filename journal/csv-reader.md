# Reading CSV

## The problem

DuckDB's reader changes values without a word, even with the types given (2.0.0.1): `1.5` becomes the BIGINT 2, a DATE loses its
time, and in `a,b`, `1,2`, `3,4,5`, `6,7,8` the sniffer skips the header and the first row. It also converts every row of a scan that
keeps 5% of them: 0.56 million rows a second on one core, against 2.2 for a reader that filters first.

So 0.2.0 split usual files in Java, but left three things to DuckDB: sniffing, every other dialect, and every unusual value. It
guarded each with a list of known faults. Twenty small files showed that such lists are never complete. The sniffer took
apostrophes for quotes, the cast skipped `PM`, and `null_padding` dropped a field on the second path. Of 2,068 lines, 979 steered the
sniffer or decided which file could borrow another's reading.

## The design

Say what is accepted, and refuse the rest ("Read every CSV dialect with one reader and strict rules", 747e350).

- **Values.** `input.text` has a grammar for each type, and serves CSV fields, detection and folder keys. DuckDB casts only what needs the
  run's zone, and intervals, UUIDs, blobs, JSON and nested values. A nested value fits if it is written back as it came.
- **Records.** A window's lines are found and their fields counted. The filters' columns are converted next, and the others only in the rows
  that pass. [csv-speed](csv-speed.md) has the details.
- **The top of a file.** Each file is read by its own first 32 KiB. Only types are voted on, by eight files and one of each dialect.
  They are the first by a hash of the path, so each site has looked at those that it holds. With eight voters on each site, types depended on placement.
- **Cutting.** A line break is a safe cut if it cannot be inside quotes: the next lone quote is not followed by a delimiter or line end,
  or there is none within the longest line allowed. Both neighbours find the same place without reading what came before.

## Choices

| Question | Chosen | Against |
|---|---|---|
| How do rejects reach a table? | A second source over the same files, and two statements added to the SQL. The scheduler knows nothing of them. | A side output of the scan reads once, but a source may be scanned by several stages, or stop at a limit, so its rejects would depend on the plan. Not built. |
| Where does a record with a broken quote end? | At its line's end, and a file with `store_rejects` is not cut. | With pieces, the neighbours of a cut can disagree about a broken quote, so rejects would depend on the split size. |
| A line of totals, with detected types? | The first column is always checked, and words that are at most half of it do not make it text. | Checking every detected column would fail nights for columns that nobody reads. A list of words such as Total would refuse the control file `total,30`. So see [below](#lines-whose-values-fit). |
| Is `1.10` a code? | Only if `1.1` is in the same sample. | Every amount in cents has such zeros. |
| `01/02/2027`? | The file's own start must show the order. | 0.2.0 lent one file's order to all with the same header. |
| `1.250` in a file with semicolons? | The head says whether the point is in doubt, and then no such value fits, in any row. | 0.3.0 refused at admission, by the values in the head. It missed a file whose first thousand came later, and took `1.000` for the integer 1. |
| `Depot 7,,` directly above words? | Refused without a declared name. | It cannot be told from the header `id,,` above a record of words. |
| UTF-8 without a mark, under `encoding = 'windows-1252'`? | Refused if the whole file is UTF-8 and has more than ASCII, or one field is and has a Latin letter, a sign or two letters in a row. | Reading it as named, our first choice, made a second customer `KÃ¶ln` when one depot changed its export. Real Windows-1252 is almost never UTF-8 throughout, but a field can be: `Fuß“` and `CAFÉ’S` are, as a letter of N'Ko and a phonetic one. |

The JDK's gzip reader ends in silence at anything that is not another member, so Commons Compress reads gzip. The zstd reader overlooks up to
three bytes after a frame; three zeros are appended, which makes any such rest a bad frame. Four files, cut at 1,459 lengths, were all
refused. A flipped bit is found only if the writer gave a checksum, which DuckDB's zstd does not.

## Lines whose values fit

No grammar refuses `Total,,30` in columns of text, text and number. 0.3.0 looked for a label in the last four records, and refused if any one
number added up. That missed a total at the top, and refused the customer in `Shell,1,5`, `Total,1,7`.

Now the first two and last four records are suspects, and a second reading decides (`EndLines`, `TotalsLine`). The less a line looks like a total,
the more records it must be the sum of, since `10`, `20`, `30` is what people write by hand:

| The line | Addends |
|---|---|
| A bare label, and otherwise only sums, gaps, the count, or what all records share | 1 |
| A longer label, such as `Total depot 7`, and a gap that no record has | 2 |
| Such a label without a gap, or a first field of its own | 3 |
| No label and no first field | 3 in two columns, 2 in three, 1 in more |
| Other values of its own | 10 |

A `ROLLUP` has subtotals without a label, so a line without a first field is also compared with the records that lack its gaps.
The second reading stops once the addends are ten times the suspect, so an ordinary record costs a few rows. Where the records start with codes, a label in
that place needs no sum at all. What stays a record, since nothing tells it from one: `,30` under two rows, `END,,`, and a note directly under a column of names.

We tried the rules on 4,000 clean files of 1 to 12 rows with small numbers, gaps, and customers of whom four in eleven had names such as `Total` or `All Star`.
The first version took three addends beside any other values, and refused 58: a count of parcels is often the sum of three others. Now 2 are refused.

Spark doubles a backslash inside quotes, so `"c:\\dir, x"` was read with two. The bytes are well-formed either way, and a Windows share does start with two, so
at first only Spark's file name made it an error. [Now the field does](bugs/csv-with-two-meanings.md).

## Numbers that are text

One `n/a` makes a column text, and `max` then gave `n/a` or `9`. Detecting a number, and failing at the `n/a`, would break pipelines that clean the column
with `TRY_CAST`, and those that pass codes such as `1`, `2`, `GUEST` on. So the type stays, and the bound pipeline is searched for an order over such a column (`TextOrders`).

## Rejects under faults

The first test on real processes failed before any fault. The rejects' sample is empty, the driver gives NaN for the mean of nothing, and a stage
of a million estimated rows got no task. The cases of a few lines had never been large enough to be partitioned.

## Size

We expected the code to shrink, and it has grown in each release. DuckDB had also supplied the other dialects, type detection and `strptime`.
The figure that stood here for 0.3.0, 3,824, was not that of the release. These count `input.csv`, `input.text`, `input.Csv*` and `TextOrders`.

| Lines | 0.2.0 | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Finding the header and dialect, and the survey | 979 | 956 | 1,089 |
| Text to values, and detecting types | 246 | 927 | 1,073 |
| Splitting, encodings, options, rejects | 843 | 1,810 | 2,212 |
| Refusing what is well-formed and yet wrong, and hints | in those | 570 | 1,028 |
| All | 2,068 | 4,263 | 5,402 |

The fourth row is where the guesses now are. They differ from the old ones in that they only refuse: none changes a value or drops a line. We looked for some to
delete, and each stops a wrong bill that a test holds. What went was a separate check of dotted thousands, a hand-written stream, and second copies of choosing voters,
picking example files, counting lines and deciding whether a type is fixed. `java.time`'s parser could replace perhaps 70 lines of `TimeText`; that was not tried.

## Speed

A night of 16 million events (2.7 GB), on an EPYC whose 32 cores had a load of 70 to 120. Both versions ran at the same time, so only
the ratios mean much. The new figures include the hashing of all bytes read, and the other changes of 0.3.0. The outputs were equal.

| | 0.2.0 | Now |
|---|---|---|
| One core, 17 columns of the 4% of rows that pass, MB/s (median of 12) | 868 | 853 |
| One core, 17 columns of all rows, MB/s (median of 8) | 248 | 281 |
| The settlement on 2 workers, first run, two tries | 6.1 and 10.0 s | 7.2 and 10.4 s |
| The same, fifth to seventh run (median of 6) | 3.2 s | 3.4 s |
| Processor time of the workers in those | 6.1 s | 6.4 s |

So the scan is level, and the whole job about 5% slower. The first admission costs the coordinator more, since its Java is not yet compiled.
`store_rejects` converts every column of every row twice: 4.5 s against 1.4 s, one after the other on 8 cores.

Three ideas for the splitter gained nothing that could be measured: a mask of delimiters alone, reads of 64 KiB, and one test for all bytes
up to the comma. The last gave 7%, but lost it to the branch that semicolons need.

`ByteMasks` then moved the search into loops over 8 KiB that the compiler can vectorise, and delimiters are marked twelve at a time without a branch.
The splitter alone, in MB/s of thread time on a loaded machine, two tries: 2,082 and 1,868 became 3,094 and 2,012 with AVX-512, and 1,655 and 1,360 became
1,629 and 1,887 with AVX2. The [whole night](speed.md#release-030-against-020) showed no gain with AVX2, and this change was not timed apart from others. It [was replaced](csv-speed.md).

## Files as people save them

A depot's file was saved in 76 ways and run on a cluster, with declared and with detected types. None was misread. 45 and 43 gave the
clean rows, and 24 and 26 an error. The others had different content, and gave it. Excel's line `sep=,` was refused, and is now passed.
Reading the new code found two silent faults that no generated file had: very many blank lines hid the records below them, and under
`names` an error page with a comma was an empty file.

## The rules in 0.17.0

Each file is read by its own first lines. These need no option: commas, semicolons, tabs or bars; LF, CRLF or CR; gzip
or zstd (with a window of up to 128 MiB); UTF-8, or UTF-16 with a byte-order mark. Name any other `encoding`, such as `'windows-1252'`. A mark overrules it,
and UTF-8 without one is then refused, even in one field.

1. **A file is data.** An empty depot sends its whole header. These are errors: zero bytes, half a header, a header with
   none of the source's columns, a page of HTML, and anything after compressed data that is not more of it.
2. **The first line is the header** if it has a declared name or, without `columns`, if it has no number or date.
   Otherwise it is a record, and the columns go by position. If it could be either, as `id,2026` above amounts or `S1` above `S2`,
   the run asks for `header`. So does a pipeline that bills if words stand above words, as `Acme,Kiel` above `Beta,Ulm`, and its SQL names none of them.
3. **A title is passed** if it has one field and the header below has a declared name. Without declared names, a blank line
   must follow it, or it must have no delimiters and head a table with numbers. Pass any other lines with `skip`.
4. **A record has exactly its header's fields.** `null_padding = true` forgives missing ones. A blank line, or one of
   delimiters alone, is no record. A second header is an error. Of two undeclared columns `note`, the second is `note_1`, and reading only the first is refused.
5. **The quote is `"`**, and is doubled inside quotes, unless `quote` or `escape` say otherwise. Spaces belong to a text,
   unless the header has them around its names too. A backslash is text, so Spark's files need `escape = '\'`;
   a quoted field in which every backslash and quote is escaped so is refused without it. `escape = '"'` says that they are text.
6. **What a report plainly adds is refused** even if its values fit: a sum such as `Total,,30`, a line of dashes or units, a closing
   line such as `End of report,,`, and what may be another table's header: words in the header's style below a blank line. A filter right after `read_csv` can drop such a line, and
   `only_records = true` turns these checks off, for a record that resembles one or a pipeline that drops them later.

### Values

A value converts only if the whole text is that value, and the type holds all of it. An empty field is NULL, unless
`nullstr` names other texts for that.

| Type | Fits | Does not fit |
|---|---|---|
| integers, `DECIMAL(9,2)` | `17`, `17.0`; `1.250,00` with `thousands = '.'` and `decimal_separator = ','` | `1.255`, `1.23457E+17`, `(45.10)`; `12.50` with those options |
| `DOUBLE` | `0.1`, `1e-05`, `1.25E7` | `12345678901234567.89` |
| `DATE` | `2027-01-04`, `2027/1/4`, `04.01.2027` | `04.01.27`, `2027-01-04 10:00` |
| `TIMESTAMP` | a date and `15:15`, `03:15:00 PM` or `15:15:00Z` | `+02`, a zone's name, nanoseconds |
| `TIMESTAMPTZ` | also `+02`, `UTC+02:00`, `Europe/Berlin` | `EST` and other short names |
| lists, maps, structs | as DuckDB writes them | any other spelling of an element |

`01/02/2027` needs `dateformat` or `timestampformat`, unless valid dates with a day above 12 in the file's first 32 KiB show one order.
A date in the other order then fails the run. If only one of the two options is given, no spelling that contradicts it fits.

`1.250` may be a thousand and more, so a type with fewer than three decimals takes it only with `decimal_separator` or `thousands`.
Other types take it beside commas. In a file with another delimiter, or with `"3,50"`, they need that option too, unless the first 32 KiB show the point:
the column has a number such as `0.5`, or it has three decimals throughout and either a type that expects them or amounts such as `19.99` beside it.
A number that is in doubt fails the run even with `store_rejects`.
Under `thousands = '.'` a file with commas needs `delim` for it, and so does `1,250` under `thousands = ','` with semicolons.
A format with `%z` converts a `TIMESTAMP` to UTC. A `Z` or `UTC` in a format is the zone of a `TIMESTAMPTZ`.
In a column that was detected as `TIMESTAMP`, a value with a zone is converted to the run's.

Every declared column is checked, read or not, and so is the first, where a line of totals has its label. In a row that a
filter drops, the declared columns other than texts are still checked, unless it is plainly no record, as a total, a trailer or a line of units is.

### Undeclared types

These are guessed from the start of eight files, and one of each other header. A later value that does not fit fails the run, and so does a number
in a column that was empty there. A pipeline *bills* if it draws numbers or has a unique index. Only the columns and folder keys that it reads count, whatever it does with them.

| An undeclared column of | In a pipeline that bills | In any other |
|---|---|---|
| integers, ISO dates and times, `true` and `false` | that type | that type |
| words, or codes such as `007`, `+4930` and `SW1A` | text | text |
| fractions | refused | `DOUBLE`, or a `DECIMAL` for more digits. Two spellings in one file, such as the tariffs `1.1` and `1.10` or the bays `1E2` and `100`, are text. |
| dates in other spellings, unless a given format reads them | refused | a date if it fits, or else text |
| flags such as `t`, `Y` or `yes`, or amounts such as `$5` and `5 kg` | refused | text |
| numbers that would be text because of `n/a`, `12,50`, `1e3` or `0x10` | refused | refused |

DuckDB would make a date of `12/31/26` and a truth value of `yes`. Here both are text, which sorts and compares as text, so declare them in a report too.

The refusal ends with the options to paste into `read_csv`. Use `VARCHAR` where text is meant.

```text
types = {'amount': 'DECIMAL(18,2)', 'paid': 'BOOLEAN', 'day': 'DATE'}, dateformat = '%m/%d/%y'
```

Codes are integers on a night when none has a leading zero, so declare them as `VARCHAR`. While a pipeline reads a file with a guessed integer,
a text such as `012` or `+49` fails the run where it would become a `BIGINT` without a cast, as in a join.

The repeat of a key and `index adopt` ask for no declaration that their run did not have.

### Bad rows

With `store_rejects = true`, every row and column is checked. An undeclared column is text if its start has codes such as `SW1A 1AA`.
Bad rows are left out, and published with the run:

| Column of `reject_errors` | Holds |
|---|---|
| `file`, `line` | Where the record starts |
| `column` | The first one at fault, or NULL if the record's shape is |
| `text` | The whole record |
| `cause` | What the error would have said |

More than `run --max-rejects N` of them, 10 by default, fail the run. So does a file that is no data, a header with other columns or in another order, a bad row
that takes in several lines which look like records, and a broken quote that closes below such a line. Statements after the
last such `read_csv` may read `reject_errors`. The files are read twice, each by one task.

**A value that may only be spelt in another way fails the run,** until an option says how its column is written. It then fits, or is a reject.

| Value | Option that settles it |
|---|---|
| Any real day, such as `01/04/27`, `20270104`, `4 Jan 2027`, `04JAN27:10:15:00`, or one with a time or zone that its type lacks | `dateformat` or `timestampformat`. For ISO dates alone, give `'%Y-%m-%d'` or `'%Y-%m-%d %H:%M:%S'`. |
| `12,50`, `1,250.00` or `1 250` | `decimal_separator` and `thousands`. For plain numbers alone, give `'.'` and `''`. |
| A number that the detected type does not hold, such as `12.5` below integers | `types` or `columns` |

A word, an impossible date in digits such as `2027-02-30`, and a number with other signs, such as `$5` or `(45.10)`, are always rejects. No option reads them.

### Other options

As in DuckDB: `delim`, `names`, `comment`, `all_varchar`, `auto_detect`, `auto_type_candidates`, `normalize_names`,
`force_not_null`, `allow_quoted_nulls`, `max_line_size`, and `sample_size` (within a file's first 8 MiB). A comment may start within
a line, and `skip` does not count comments. A UTF-8 file is cut into pieces of 32 MiB, unless it is compressed or `comment` or `escape` is given.
