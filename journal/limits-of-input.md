# What stays open in the input, and the checks of 0.13.0

## No exact fix exists

In each row, two situations show Reckon the same bytes, and need different answers. A rule can only refuse both, and with them the ordinary night.

| Case | The ordinary night | The other |
|---|---|---|
| A first line of words | `Name,City` is a header | `Acme,Kiel` is a record |
| `,,6` below 1, 2 and 3 | A record with gaps | A subtotal |
| `1.250` beside commas | A weight | 1,250 euros |
| A CSV file that is quiet and ends with a line | It is whole | Its remote writer stalls |
| A machine with a copy is down | Its copy is equal | It alone was corrected. A majority of copies agrees in both cases |
| Parquet without checksums holds `v501` | It was sent | `v500` lost a bit |
| So does a file of 0.1.0 at its upgrade | It was published | It has decayed since |
| Small equal files have unrelated names | Two depots sent one fee each | One file was sent twice |

**`1.250` beside tabs, bars or semicolons is real doubt.** A German spreadsheet writes 1,250 in just this way beside semicolons and tabs, and a wrong choice is wrong by a factor of 1,000.
For bars the evidence is weaker, but nothing in the file settles it either. The refusal stays, and a declared `DECIMAL(9,3)` lifts it.

## A fix exists, and was not built

| Case | The fix and its price |
|---|---|
| `touch` on a large file fails its run | All input is read before any is planned. |
| A CSV writer whose clock is over five minutes behind is not watched | Its file looks like yesterday's. So every first run on unlisted CSV of any age would wait 3 s or 12 s, and would still miss a writer that stalls. |
| Damage in the warehouse that no check has met fails a scan, where 0.9.0 refused admission | Admission would read what the scans read again. With a deleted and a flipped table and claim, both releases exit with 1, name the file, publish nothing, and take the key again after the restore. |
| A later folder retypes a key, and so refuses a repeat | The run's record would have to keep the keys' types. Its own files do not tell them, and a repeat that took theirs could pass over a late file that the first run would have read. |
| A nested decimal of over 38 digits fails | Reckon needs its own reader of nested columns. |

## Leads

fastparquet's LZ4 is read, with pyarrow's dates. Of the two listings that still start after a key, one has flat names and the other asks for each key that it misses; that is from reading only.

## Checks

These ran before the fixes for [padded keys](bugs/padded-keys-judged-as-numbers.md) and [time zones](bugs/copy-excused-in-utc.md).

| Check | Result |
|---|---|
| 400 generated clean nights of 3,172 CSV files, with three layouts of folders, four delimiters, gzip, idle depots and trailers. The generator knows the rows | 0.9.0 has all right. Now 399 are right, none is wrong, and one is refused for an undeclared `14.822`. |
| 37 cases of files that 0.2.0 misread | 35 end as in 0.9.0, and one lacked its variable. Three equal files of one row are [refused](bugs/idle-depots-taken-for-copies.md). |
| Testers' scripts on input and rows | 20 held. Five gave no verdict on an overloaded machine, and the rest were not reached. |
