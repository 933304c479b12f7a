# A macro's default of 1 / 1.2 was a cent off

**Found by** an independent tester (a model), before the release. 0.18.0 had it right.

**How it showed.** With `CREATE MACRO vat(x, f := 1 / 1.2) AS round(x - x * f, 2)`, the tax in 10.11 was billed as 1.68 for 1.69, without a refusal.

**Cause.** DuckDB computes a default as it creates the macro. The plan then has a literal of 16 digits, which counts as a true DOUBLE. The text edit had put the default's formula in.

**Fix.** `MacroDefaults` refuses a default that divides and does not end within 12 digits. The way on is `coalesce(f, 1 / 1.2)` in the body, which is exact. `19 / 100` and `power(2, 1 / 3)` still pass.

**Cost.** A report with such a default is refused too. A default that divides only inside another macro is not looked at.

**Test.** The rows of `TwinsTest` with `:=`.
