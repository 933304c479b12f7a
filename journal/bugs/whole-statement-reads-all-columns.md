# A statement on one worker read every column

- **Found by** an independent tester (a model).
- **How it showed.** With a collation in the statement, one depot's extra column failed the run, though the pipeline never named it.
- **Cause.** Such a statement was handed all columns of its tables.
- **Fix.** The columns that no scan of the bound plan reads are NULL, so names and positions hold. A `*` in a subquery of the statement still counts as reading.
- **Test.** `WholeStatementsTest`
