# An extract of `"Rates"` and `Rates` failed with a raw exception

- **Found by** a review of the code (a model).
- **How it showed.** With three tables it ended in a `FileAlreadyExistsException`. A tester then showed that with two it exited 0, and lacked one.
- **Cause.** Both names give the folder `Rates`.
- **Fix.** That is refused at the start. Naming one with its schema gives it another folder.
- **Test.** `ExtractTest.twoNamesForOneFolderAreRefused`.
