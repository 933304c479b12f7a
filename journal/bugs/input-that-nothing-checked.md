# Parts of the input were never checked

**Found by** reading the manual, which admitted both.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| `2,7,SCAN` for `2,SCAN,7` vanished under `kind = 'SCAN'` | Dropped rows were checked only in the filter's columns | Their declared columns other than texts are checked too. A line that is plainly a total, trailer or unit is spared, since a filter is the way to drop those | `CsvChecksTest.aDeclaredColumnIsCheckedInRecordsThatAFilterDrops` |
| A repeated key returned the old result for a Parquet file with a change in an unread column | Sources over 256 MiB were hashed only where they were read | Each split hashes its share of the file | `InputFilesTest.aChangeInAnUnreadColumnOfALargeSourceIsOtherInput` |

**Cost,** on a busy machine, in medians of warm runs. A selective sum over 3 million rows of CSV with 13 declared columns, on two slots, went from 2.2 to 2.9 s. The settlement
on 20 million events in the page cache, on four slots, went from 2.1 to 2.3 s. From a cold disk a scan now takes as long as all of a file's columns do, which was not measured.

A file whose dropped records have other types in a declared column needs that column declared as `VARCHAR`.

On S3 an ETag stands in for the unread columns: see [objects in parts](change-in-an-object-in-parts.md).

## What cannot be fixed

- **A flipped bit in a page without a checksum.** `v500` with one bit flipped is `v501`, and the file is then byte for byte what a writer makes of that value. So is a zstd CSV without one: pyarrow packs `S1,500` and `S1,501` into 22 bytes that differ in one bit.
  Bounds in the footer would show only a value that leaves them. Footers have [their own entry](damaged-footer.md).
- **A stale copy while the corrected one's machine is down.** The machines that answer show the same whether the silent one has an equal copy or a corrected one. In the first case the night must be billed, since
  losing a machine may cost only time. A listed size shows a correction that changes the size, and [an earlier refusal](stale-copy-after-a-refusal.md) shows any.
- **`touch` on a large file during its run.** Admission knows 64 KiB or the footer of it. A `touch` and an edit elsewhere that keeps the size change the same times, and the edit must fail the run.
  Telling them apart would take a reading of all input before any is planned.
