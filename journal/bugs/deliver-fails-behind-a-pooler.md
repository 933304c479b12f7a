# `deliver` failed behind a pooler on the second night

- **Found by** an independent tester (a model).
- **How it showed.** PgBouncer in transaction mode gave `prepared statement "S_1" already exists`.
- **Cause.** The driver names a statement at its fifth use. Reckon also set its settings for the session, which the next client then got.
- **Fix.** No statement is named, and every setting is `LOCAL`.
- **Test.** `OrdinaryClientTest.aPoolerServesNightAfterNightAndIsLeftNoSettings`, with a real PgBouncer.
