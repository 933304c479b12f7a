# A lost metadata file failed readers until the next night

**Found by** a reviewer (a model).

**How it showed.** The catalog handed out a snapshot whose manifest was gone.

**Cause.** Only a publication or `namespace list` looked for lost files.

**Fix.** Each request for a namespace or table does, at the cost of one listing of its manifests.

**Test.** `NamespacesTest.metadataIsMadeAgainOnceOneOfItsFilesIsLost`.
