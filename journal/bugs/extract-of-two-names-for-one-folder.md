# An extract of `"Rates"` and `Rates` failed with a raw exception

- **Found by** a review of the code (a model).
- **How it showed.** It ended in a `FileAlreadyExistsException`.
- **Cause.** Both names give the folder `Rates`.
- **Fix.** That is refused at the start. Naming one with its schema gives it another folder.
- **Test.** `ExtractTest.twoNamesForOneFolderAreRefused`.
