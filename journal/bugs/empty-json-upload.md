# A JSON file of zero bytes was an empty depot

**Found by** an independent tester (a model).

**How it showed.** A failed upload left an empty file, and the night was published without that depot.

**Cause.** JSON lines have no header, so the rule for CSV had no counterpart.

**Fix.** It is refused unless a list has its size or checksum. A depot without records can also send a line feed.
Spark writes `part-00000-UUID-c000.json` even if its first task has no row, under a new name each night. That one name passes, so only a list shows a failed upload of it.

**Cost.** Senders of empty files must list them, or add the line feed.

**Test.** `JsonScanTest.aFileOfZeroBytesMustBeVouchedFor`
