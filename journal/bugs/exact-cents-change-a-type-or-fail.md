# The text edit changed a type, changed an element, or failed a sound query

**Found by** independent testers (models), and by our own list of new refusals.

| How it showed | Cause | Now |
|---|---|---|
| `round(nullif(decimal, a / b), 1)` was published as a DOUBLE | The edit took any formula with a division for a DOUBLE | DuckDB's plan has the type |
| `[a / b, 2.5]::INT[]` gave 3 for 2 | The edit cast each element before the list had made a DOUBLE of it | The cast moves to the bound elements |
| `round(avg(x))` overflowed on `DECIMAL(38,28)` | The mean became a sum of that type | Above 18 decimals the rows are summed in parts |
| A rounded `greatest(*COLUMNS(...))` was refused without an alias | The edited text had no name to keep | No text is edited |
| A summed quotient above 10^38 failed | Its whole part did not fit | Such a sum is that of the DOUBLEs |

**Fix.** [Fractions are carried in the bound plan](../fractions-in-the-plan.md). It cost nothing here.

**Test.** The rows of `TwinsTest.aBillIsExact` with `nullif` and with `DECIMAL(38, 28)`.
