# One `1e3` made amounts sort as text

**Found by** an independent tester (a model), as a lead.

**How it showed.** The `max` of an undeclared CSV column with 9.5, 10.25, 1e3 and 200 was 9.5. DuckDB 1.5.1 gives 1000.

**Cause.** Such a column stays text, so that a code like `1E2` is kept. Ordering it was refused for `1E+3` and `1.5e3`, but `1e3` and `12.5e3` passed for codes.

**Fix.** `ColumnTypes` counts every exponent as a number, so ordering the column is refused until its type is declared.
The first draft also refused codes such as `1E2`, `2E5` and `100`. Digits around a capital E stay a code if all of the sampled texts have one length.
Beside `007` or `1A3` the column holds codes, as before.

Reading the column as DOUBLE, as DuckDB does, would publish the code `1E2` as 100.

**Cost.** A pipeline that orders codes of several lengths, all of which look like numbers, must declare `VARCHAR`.

**Tests.** `NotationsTest.numbersBesideAnExponentAreNotOrderedAsText` and `codesWithAnEAreOrderedAsText`.
