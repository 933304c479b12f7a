# One partitioned table stopped its whole namespace

- **Found by** an independent tester (a model).
- **How it showed.** With the partitions `"1st"` and `_1st`, every table answered 500, and `namespace list` failed.
- **Cause.** Avro spells both names alike, and its exception ended the snapshot.
- **Fix.** A manifest names partitions by their ids, so that table is served. Any other failure to describe a run's table is kept in the history, and refuses only that table.
- **Cost.** The history has format 3.
- **Test.** `NamespacesTest.aTableThatCannotBeDescribedStopsNoOther`.
