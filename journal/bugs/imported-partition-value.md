# An imported file overrode its partition value

An independent tester (a model) found it. The run gave `ULM` for `ulm`.

**Cause.** The name mapping was applied first.

**Fix.** The partition wins in a file without field ids.

**Test.** `PinnedSnapshotCases.anImportedFileHasItsPartitionsValueWhateverItsBoundsSay`.
