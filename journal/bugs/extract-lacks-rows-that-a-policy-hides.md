# An extract silently lacked the rows that a policy hides

- **Found by** an independent tester (a model).
- **How it showed.** A night billed one customer of three.
- **Cause.** A plain `SELECT` obeys row-level security without a word.
- **Fix.** `row_security` is off, so PostgreSQL fails instead, also behind views and functions. `--enable-row-security` is the way on, as for pg_dump.
- **Test.** `ExtractTest.rowsThatAPolicyHidesRefuseItAlsoBehindAViewOrAFunction`.
