# A run whose key had an outer or a double slash could not be adopted

- **Found by** an independent tester (a model).
- **How it showed.** The first indexed night was refused, although the old run had published the table.
- **Cause.** The adoption named the run by a path, which drops empty parts, and the error was swallowed.
- **Fix.** Each slash goes into brackets, and an adoption that fails says why.
- **Test.** `IndexCommandsTest.publishedKeysAreAdoptedByNameAndOldDuplicatesStayListed`
