# A scalar macro hid the table function of its name

- **Found by** two independent testers (models).
- **How it showed.** With a macro `range`, `FROM t, range(3)` was refused. In `trim(x FROM repeat(...))` the macro `repeat` was passed over.
- **Cause.** `HidingMacros` took exactly the calls after `FROM`, `JOIN` and `LATERAL` for tables.
- **Fix.** It finds the clause of a call, and keeps macros of tables and of values apart in both directions.
- **Test.** `HidingMacrosTest.tablesAndValuesHaveTheirOwnFunctions`
