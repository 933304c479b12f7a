# A key from a variable was refused as the instant of the run

- **Found by** an independent tester (a model).
- **How it showed.** An index on `getvariable('cut')` stopped its nights in 0.13.0, if any other column or filter had `least(now(), cut)`.
- **Cause.** The clock was followed by the values into which formulas were folded, so an equal constant passed for it.
- **Fix.** The key's own formula is judged, at first [at two instants](key-from-the-clock.md) and now [by its structure](clock-key-between-the-instants.md).
- **Test.** `IndexTest.aVariableStaysAKeyBesideAFormulaOfTheClockWithItsValue`
