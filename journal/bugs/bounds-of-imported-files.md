# Imported files in milliseconds were skipped

An independent tester (a model) found it. A filter on the day gave no rows.

**Cause.** `add_files` copies bounds in the file's own unit.

**Fix.** A table with a name mapping skips by partitions alone. Doubting only timestamps would not do, since a stored partition column has wrong bounds too.

**Test.** `PinnedSnapshotCases.anImportedFileHasItsPartitionsValueWhateverItsBoundsSay`.
