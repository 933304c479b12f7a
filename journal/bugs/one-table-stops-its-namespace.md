# One partitioned table stopped its whole namespace

- **Found by** an independent tester (a model).
- **How it showed.** With the partitions `"1st"` and `_1st`, every table answered 500, and `namespace list` failed.
- **Cause.** Avro spells both names alike, and its exception ended the snapshot.
- **Fix.** Such partitions get their ids added to their names, so that table is served. Renaming them only in manifests was tried first, and Spark then failed on the table's own spec. Any other failure to describe a run's table is kept in the history, and refuses only that table.
- **Cost.** The history has format 3.
- **Test.** `NamespacesTest.aTableThatCannotBeDescribedStopsNoOther`.
