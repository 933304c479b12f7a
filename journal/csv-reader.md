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
