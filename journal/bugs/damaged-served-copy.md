# Damage to a served copy is never noticed

- **Found by** an independent tester (a model).
- **How it shows.** One bit flips in a copy under `.reckon/iceberg/`. pyiceberg then returns -1234567005 among three positive amounts, while `output` and `namespace list` exit with 0.
- **Cause.** Readers get copies since 0.19.0, and only the published files have checksums. The catalog makes a lost copy again, but never reads one that exists.
- **Still open.** To read all copies at each publication would cost too much. `output` could check those of its run, since their bytes follow from the originals.
- **Test.** `NamespacesTest.aCopyThatIsDamagedIsMadeAgain` is expected to fail. It also shows that deleting the copy cures it.
