# Valid files were called damaged

**Found by** independent testers (models); the journal had admitted the last.

| File | Cause | Fix | Test |
|---|---|---|---|
| zstd from `pzstd`, or seekable | The decoder knows no skippable frames | They were left out, until [another decoder](sound-files-refused.md) came. | `CsvChecksTest` |
| Parquet from Dremio | Its list in field 15 was read as a number | An optional number of another type is skipped, as Thrift asks | case `parquet-foreign-field` |
| Parquet in Hadoop's LZ4 | No reader knew its framing | Flat columns are read | `CodecsTest` |
