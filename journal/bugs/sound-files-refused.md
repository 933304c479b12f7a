# Sound files were refused

**Found by** independent testers (models).

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| zstd from `--long` or `--ultra` | The Java decoder stops at a window of 8 MiB | zstd-jni, up to zstd's own default of 128 MiB. Our parser of frames is gone | `CsvChecksTest` |
| A struct's field that is all NULL in one Parquet file | It was taken for an `INTEGER` | It has no type until another file gives one | case `struct-field-of-nulls` |
| `SPÓŁKA` in Windows-1250 was called UTF-8 | Its two letters are a rare Cyrillic one there | Such letters alone show nothing | `CsvChecksTest` |
| `reckon reference` on a line that two filters drop | It kept the filter of a single scan only | It keeps what any of them passes | case `csv-totals-dropped` |

zstd-jni ends in silence at a cut frame if that came in one read with the end of a whole one. Our test of every cut length caught it, and the last byte now comes in a read of its own.

**Cost.** A library of 7 MB, and up to 128 MiB outside the heap for each such file that is being read.
