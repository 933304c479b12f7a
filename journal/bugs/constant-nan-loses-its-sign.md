# A constant NaN beside `next_number` or a macro lost its sign

What was left here is now a definition: see [duckdb-faults.md](../duckdb-faults.md#the-known-issues).

- **Found by** a developer (a model), in a sweep of constants.
- **Cause.** DuckDB computes a constant argument as it binds, and its description of the plan prints every NaN alike. Such a statement runs whole if it can. Otherwise the NaN was taken as positive.
- **Fix.** The constant keeps the position of its formula. `NanSigns` finds that formula in the statement or a macro, and computes it alone.
- **Test.** `AsReleasedTest.aConstantNanKeepsItsSignBesideANumber`

At first that served only statements that cannot run whole. Seed 6100931 of the random pipelines then failed the check for gaps, because a NaN made a statement with numbers
run whole. The signs are now restored first, so such a statement is spread (`AsReleasedTest.numbersAreFollowedPastAConstantNan`).

A formula on a macro's parameter, such as `b * 2`, cannot be computed alone, so 0.7.0 took it as positive. `MacroCalls` now puts each call's arguments into the body. Six new rows of the first test failed before.
If two calls give one formula both signs, the plan cannot show which is which, and the statement is refused (`nansOfBothSignsThatOneFormulaComputesAreNotGuessed`).

Left: a formula on the alias of a constant is still taken as positive (`SqlLimitsTest`). Syntax does not tell an alias from a column of that name. To refuse every NaN whose sign is not found
would also refuse a plain `k + 'NaN'` beside a number.
