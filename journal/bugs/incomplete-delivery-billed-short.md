# A night was billed short, though its folder showed that

- **How it showed:** 10.00 was published instead of 135.50 beside Spark's `_temporary` without `_SUCCESS` and beside a skipped `_north.csv`. A cut file was billed against its own `b.csv.sha256`.
- **Cause:** hidden names and checksums were passed over without a look. An [earlier entry](folder-key-contradicts-column.md) argued that leftovers and deliveries look alike. They do not: a finished job has `_SUCCESS`, and no usual tool gives a marker the ending of data.
- **Fix:** the listing already sees every name, so `Leftovers` and `ChecksumFiles` judge what it saw. A delivery without such files costs a bucket no request.

| Choice | Why | What lost |
|---|---|---|
| The evidence is reported as an unreadable path | Queued runs, mounts and workers' own disks already handle those, and the repeat of an earlier run can pass over it. | Throwing in the listing, as for Databricks' marks, would refuse the repeat of a night that 0.15.0 published. |
| A checksum travels in the file's `Origin`, and `Delivery` compares it | The workers share the hashing, every copy is compared, and only files that the run reads are hashed. | Hashing in the listing would have the leader read the whole night, once for each binding. Asking for four endings of every file is four requests a file. |
| `_temporary` counts even if it is empty | Hadoop's second commit algorithm moves each task's part up at once, so the folder can hold no file while half of the parts are there. | Refusing only if a part lies under it |
| Only an underscore makes a file doubtful, and no dot | rsync, Hadoop and a Mac all put their own files under a dot, such as `._a.csv`. | Refusing every hidden file with the ending of data |
| A file that a list such as `SHA256SUMS` names may be absent | One list may cover files on several machines, or files that were archived since. `--expect` takes the same list and makes it binding. | Treating the list as `--expect` |

**Left.** A job that appends to a folder with an old `_SUCCESS` looks like a finished job with a failed attempt. Folders such as `_late/` are still skipped. A `_temporary` above the folders that a run searches is not seen.
