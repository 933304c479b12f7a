# `compare` called tables equal that differed after their first file

- **Found by** an independent tester (a model).
- **How it showed.** A second file with 2.004 for 2.00, a DOUBLE for an integer or one more column was called equal.
- **Cause.** The folder was read through one glob, so DuckDB cast every file to the first one's columns.
- **Fix.** Each file is described by itself, and a table whose files differ is a difference.
- **More of its kind.** Another tester (a model) showed that it missed files in subfolders, and took -0.0 for 0.0 and a month for 30 days. It now reads all depths, and reports other forms. The tests of the engine still go by equality, since SQL may leave the form open.
- **Test.** `ReferenceRunTest.theComparisonSeesTheColumnsOfEveryFile`
