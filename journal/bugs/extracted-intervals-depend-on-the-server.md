# Extracted intervals depended on the server's style

- **Found by** an independent tester (a model).
- **How it showed.** With `IntervalStyle = sql_standard`, a pipeline's `TRY_CAST` made one day NULL.
- **Cause.** The text was spelt in the database's style.
- **Fix.** The style is set while a table with such a column is copied, and only then, since views compute with it.
- **Test.** `ExtractTest.aDeclaredTextCanBeCastBackAndOtherViewsKeepTheDatabasesStyle`.
