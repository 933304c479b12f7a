# A field without a type borrowed its whole struct

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** Tonight's `parcel` had an INTEGER `pieces` and an untyped `note`. An old day with one more field failed the night, and one with `pieces` as DOUBLE made `pieces // 2` give 3.5 for 3.

**Cause.** [Folders that lend a type](quiet-night-has-no-type.md) had a say in all of the column.

**Fix.** They fill only the fields that have no type.

**Test.** `FolderPruningTest.onlyAFieldWithoutATypeBorrowsOne`.
