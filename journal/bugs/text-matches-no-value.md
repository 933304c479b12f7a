# Undeclared CSV values that stayed text matched nothing

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** PostgreSQL's `t` and `f` never equalled `'true'`. A key with `7.0` and one `NaN` did not meet `7` in a join, and `TRY_CAST` made NULL of `12/31/26`. DuckDB types all three.

**Cause.** Single letters counted as codes, and neither joins nor casts of a text are judged.

**First fix.** A column of `t` and `f` refused a comparison with `'true'` or `'false'`. Another tester (a model) found that `'1'`, `'yes'` and `'T'` still matched no flag.
Joins and casts were left open, since refusing them all would stop every join by an id with one `n/a`, and every cast that the manual advises.

**Fix.** The survey notes each such column's `Notation`: its words for truth values, the decimals to which it pads numbers beside a `NaN`, or the marks in its dates.
`Mismatches` refuses an operator only where two notations meet: a constant that the column would spell otherwise, a join or a group over two notations, or a cast of dates that no cast reads.
The refusal names the column and a line. `OrderedTexts` finds the same tests and casts in a statement that runs whole. Columns of `yes` and `no` had the same fault, and are covered too.

| Option | Verdict |
|---|---|
| Detect the types as DuckDB does | It changes published types, makes a flag of a status that is `F` all night, sums a `NaN`, and guesses the order of `01/02/27`. |
| A longer list of words | It cannot tell `'T'` over `t`, which misses, from `'T'` over `T`, which is right. |
| Refuse every join by such a column | Two files from one writer join rightly, as they did in 0.14.0. |

A tester (a model) found two needless refusals, which are mended: a fallback to `strptime` in another statement than the cast, and a row whose fields have different notations.
A third stays: `DISTINCT` over `1.50`, `0` and `NaN`. Passing over the bare `0` was tried and undone, since `<> '0.00'` then kept it.

**What stays.** A tester (a model) found that `.5e3` counts as a code, and that flags are missed in recursive statements. Only unchanged columns are followed through a statement that runs whole. No fix was tried for either, and `KnownInputIssuesTest.textThatDuckDbWouldTypeIsNeverMisreadInSilence` is expected to fail.

**Cost.** A status that is `F` all night is refused if it is compared with `'N'` alone, and so is a join of `7.0` beside `NaN` with a text whose notation is unknown. `VARCHAR` as the declared type settles both.

**Test.** `NotationsTest`, in both directions.
