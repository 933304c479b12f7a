# A file that `--expect` listed was not billed

**Found by** an independent tester (a model).

**How it showed.** `*.parquet` passed over Spark's folder `b.parquet/`, whose file was listed, and the run was published.

**Cause.** A listed file that no glob nearly matched was taken for a marker.

**Fix.** A listed file that no source reads refuses the run, if it has the ending of CSV or Parquet or lies in a folder that a glob matches. Without a list, a
glob passes over folders as in DuckDB, since another source may read them.

**Test.** `InputFilesTest.aListedFileOfDataThatNoSourceReadsIsNoMarker`.
