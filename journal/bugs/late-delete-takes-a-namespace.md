# A late DELETE took a namespace that had been created again

- **Found by** an independent tester (a model), with a proxy that held one request to S3.
- **How it showed.** `namespace drop` and `namespace create` both exited with 0. Then the drop's first DELETE landed, and the new namespace was gone.
- **Cause.** Both had one record name, and a deletion has no condition. A late PUT could likewise bring a dropped one back.
- **Fix.** No name is used twice. `NAME.1` drops `NAME`, `NAME.2` is the next definition, and the highest counts. A drop is told by its odd number, so a truncated definition is still seen as damaged.
- **Cost.** Each request to the catalog lists the name's records, and each drop leaves an empty file. Earlier releases do not see a namespace that was created again.
- **Wrong at first.** Where deletions are forbidden, the drop acted and still failed, as another tester found. Removing its files may now fail.
- **Tests.** `NamespacesTest.lateRequestsNeitherTakeANewNamespaceNorBringBackAnOldOne` and `aDropCountsThoughItsFilesCannotBeDeleted`.
