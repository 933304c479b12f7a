# A listed file was not billed, although `--expect` passed

- **Found by** an independent tester (a model).
- **How it showed:** The file was `scans/late/south.json`, or belonged to a view that the union had forgotten.
- **Cause:** any unread file without the ending of a format was a marker, and a source counted as read even if no step was computed from it.
- **Fix:** [a marker is empty or named as one](../listed-is-billed-or-refused.md#markers), and only the sources of outputs and checks count. A repeat keeps the old rule, so that a published key is still answered.
- **Cost:** a listed `manifest.json` must be excluded or read.
- **Tests:** `InputFilesTest` and `LeftOutTest`.
