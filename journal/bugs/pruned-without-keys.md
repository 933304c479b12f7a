# Folders were ruled out though they gave no keys

**Found by** an independent tester (a model).

**How it showed.** With `hive_partitioning = false`, a filter on the stored column `day` left out whole folders if the last folder's file lacked that column.

**Cause.** Any field with a folder's name that the example did not store was taken for a key.

**Fix.** `KeyTypes.keysOf` asks the pinned source whether it reads keys.

**Test.** `FolderPruningTest.noFolderIsRuledOutByAColumnThatItDoesNotGive`.
