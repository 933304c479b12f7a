# A lake table with the object-storage layout crashed `deliver`

- **Found by** an independent tester (a model).
- **How it showed.** With a data path of its own too, the command died of a `NoClassDefFoundError`.
- **Cause.** Iceberg uses Hadoop's `Path` to name a table whose data lies outside its folder.
- **Fix.** The library is told that the data path is the table's place. A provider class of the table's own engine is not loaded.
- **Test.** `LakeTargetTest.aTableMayBeOlderThanItsRunKeyAndLieApartFromItsData`.
