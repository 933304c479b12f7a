# `--from` with the columns in another order claimed swapped keys

- **Found by** an independent tester (a model).
- **How it showed.** The adoption exited with 0, and the night was billed again.
- **Cause.** Columns were taken by position, whatever their names.
- **Fix.** A column that has the name of another place in the index is refused.
- **Test.** `IndexUpkeepTest.aQueryMustNotSwapTheIndexsColumns`
