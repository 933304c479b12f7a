# Valid files were called damaged

**Found by** independent testers (models); the journal had admitted the last.

| File | Cause | Fix | Test |
|---|---|---|---|
| zstd from `pzstd`, or seekable | The decoder knows no skippable frames | `ZstdFrames` leaves them out. A window over 8 MiB is still declined, now by name. | `CsvChecksTest` |
| Parquet from Dremio | Its list in field 15 was read as a number | An optional number of another type is skipped, as Thrift asks | case `parquet-foreign-field` |
| Parquet in Hadoop's LZ4 | No reader knew its framing | Flat columns are read | `CodecsTest` |
