# `compare` called tables equal that differed after their first file

- **Found by** an independent tester (a model).
- **How it showed.** A second file with 2.004 for 2.00, a DOUBLE for an integer or one more column was called equal.
- **Cause.** The folder was read through one glob, so DuckDB cast every file to the first one's columns.
- **Fix.** Each file is described by itself, and a table whose files differ is a difference.
- **Test.** `ReferenceRunTest.theComparisonSeesTheColumnsOfEveryFile`
