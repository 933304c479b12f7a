# A quiet night borrowed an old DOUBLE and lost a cent

**Found by** an independent tester (a model), before any release.

**How it showed.** A discount was DECIMAL yesterday, DOUBLE on more of the older days, and had no type tonight. The night billed 0.57 for 0.58.

**Cause.** [The lent type](quiet-night-has-no-type.md) was the majority's. Among pinned files that is safe, since the others then fail the run; lenders fail nothing.

**Fix.** A type is lent only if it holds those of all folders, as it would if all were read. To take the nearest file's was built too, and dropped as another guess.

**Test.** `FolderPruningTest.foldersThatDisagreeLendNoType`.
