# Files that should not count did

**Found by** independent testers (models).

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A Spark stream of CSV was billed with its uncommitted files | Logs were sought only for Parquet | `_spark_metadata` is sought for CSV too | `FoldersTest` |
| `_depot=7.csv` and a set-aside `_day=1/` were billed | Any name with `=` passed for a key | Only a folder does, and it is refused unless all files have that key | cases `bad-values-unread`, `folder-keys` |
| A file without rows removed or retyped a folder key | It had a vote | It has none | case `folder-keys` |
| An upload that began while a run was queued failed it | The second plan met the file's error before it left the file out | A survey reports errors by file, and only those of wanted files are thrown | `FoldersTest` |
| An upload that went on after ten minutes was billed short | Older files were not looked at before the commit | All plain CSV files are, at one `stat` each | `InputFilesTest` |
