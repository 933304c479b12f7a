# Partitioned output

**This is a design. None of it is built or measured.** `CREATE TABLE t PARTITIONED BY (...)` is refused, and a filter on one day plans all files of a served Iceberg table.
It changes the manifest, so it needs a new stored format with its samples.

1. **Binding.** The statement's parser takes the clause off, and the table's definition keeps the columns. Allow integers, dates, texts and truth values,
   which have one spelling. Refuse floats, for which equal values differ.
2. **Planning.** The last edge hashes by those columns, and each task sorts by them, so that it has one file open at a time. A large value needs a salt, or one task writes a whole entity.
3. **Files.** A file is `table/day=2027-01-04/part-N.parquet`, with values escaped as `FolderKeys` reads them. It also stores the columns, so a reader needs no folder keys.
   Check what Spark makes of a column that is in both places before this is settled.
4. **The manifest.** `OutputFile` gets the values. `Names`, `PublishedPath` and `FileParts` assume `table/part-N.parquet` and few files a task, and a reader's
   `published/*/t/*.parquet` must go on matching, or a pipeline that leaves out earlier bills would silently see none.
5. **The bound.** Each task counts its values and the leader adds them before the commit. Beyond the bound the run fails, and names the table and the columns.
6. **Iceberg.** The served spec gains identity fields after `run_key`, with a new spec id where nights differ. Column bounds come from the footers when a manifest is written.

Step 6's bounds need none of the others, and alone would let one day's filter plan one night's files. Build them first. Step 4 is where money can go wrong.
