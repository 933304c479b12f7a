# Fractions in the bound plan

## The problem

From 0.16.0, [exact cents](exact-cents.md) were an edit of each statement's text, bound on trial. Where the edit did not recognise a form, or its result did not bind, DOUBLEs stayed without a word.
Three releases added spellings, and independent testers (models) found more than a dozen further ones in 0.18.0. The edit also did harm: it changed [the subtotals of a ROLLUP](bugs/subtotals-lose-their-rounded-amounts.md),
[a type](bugs/exact-cents-change-a-type-or-fail.md), and [where a report runs](bugs/rounding-makes-a-report-run-out-of-memory.md). And it stopped at the end of a SELECT, though analysts compute a net price in one view and round it in the next.

## The options

An adviser (a model) tried these. In 60 seeded chains of views and tables, 0.18.0 had wrong cents in 20, and a prototype of the last option in none.

| Option | Outcome |
|---|---|
| A smaller text edit, and an audit after it | It must refuse arithmetic on a view's quotient, and can still change a query's meaning. |
| A type for quotients in DuckDB | It binds, but `median` gave 1.0 for 1.25, `concat` showed the struct, and `sum` stayed a DOUBLE. |
| Inlining views as text | It keeps a second parser, and stops at groups. |
| A wider tolerance, or DECIMAL division | Wrong cents or changed types, as the earlier entry shows. |
| A hidden twin column with each fraction | Chosen. |

## The design

DuckDB binds each statement as it is written. One pass over the bound steps then gives every DOUBLE an `Origin`, and a twin column if it has a fraction. Roundings, casts, comparisons and keys read the twin.
A second pass drops the twins that nothing reads, so a pipeline that uses none keeps its plan.

- **It fails closed.** A function that the pass does not know makes a quotient `LOST`, and a bill that rounds, compares or prints such a value is refused. Only a short list of roots, powers and statistics gives true DOUBLEs.
- **A twin is the text of a continued fraction** (`AmountText`). Equal values have one text, and texts sort as values do. So `min`, `max`, `IN`, joins, groups and sorts are the ordinary ones on a VARCHAR, and spread and spill as they did.
  The prototype compared by subtracting, which would have turned a join on a quotient into a nested loop.
- **Keys are exact,** where the advice was to refuse them in a bill. A join by twins with a `DISTINCT` by DOUBLEs would double rows, so all keys had to change together. A group shows the least of its DOUBLEs.
  One division of integers and a mean of exact numbers still sort by their DOUBLEs, which keeps the settlement's ranking as it was.
- **A choice between a quotient and a true DOUBLE** keeps the fraction in the rows that have one. Calling it all a true DOUBLE would have let one `sqrt` in a rare branch spoil every cent.
- **The reference** runs a statement from its bound plan if it uses a fraction, with the statements that give it those. It then shares the binder with the engine, so `FractionChainsTest` is their judge, with fractions of its own.

## What was given up

A statement that runs whole runs from its text, so no twin reaches it. It could round a quotient exactly in 0.18.0, and is now refused, in a report too. `round_quotient` is the way on.
Keeping the text edit for these statements alone would have kept its 1,400 lines and its wrong subtotals. Letting through a single quotient whose types have 14 digits at most was not built, since acceptance would then hang on widths that users do not see.

An argument that DuckDB must know as it binds, as in `range(ceil(2.1 / 0.3)::INT)`, is computed in DOUBLEs. The rule for true DOUBLEs still forgives it one division.

## What went wrong on the way

- DuckDB computes `1 / 3` as it binds, unless the division fails. We guessed that a failure at the function's start, before any row, would pass through TRY. It did not: `gross * try(9 / 7)` became NULL, which only the seeded test showed.
  `LIMIT 6 / 2` got another plan too. So the ordinary plan now counts, and takes a formula from the second binding only where both give the same value.
- A sum over a choice with a true DOUBLE was first called a true DOUBLE. The seeded test found wrong cents in groups without any such row.
- The audit of whole statements first lost the places of columns beside a table function, and passed a rounded window. A quotient without a place now taints every DOUBLE without one.
- `1 / (x / 0)` is a finite DOUBLE within a formula of fractions, and its text sorted above NaN. Keys now read such a value by its digits.

## Does it fail closed?

Rules were taken out of a copy, and 18 chains of `FractionChainsTest` were run on each.

| Without | Exact | Refused | Wrong |
|---|---|---|---|
| Twins in a step's reader | 0 | 18 | 0 |
| `sum` and `avg` | 9 | 9 | 0 |
| `coalesce`, `TRY`, `least` and `greatest` | 14 | 4 | 0 |

## The cost

Seconds of a run on two workers that share eight cores, on a machine that was busy with other work. The releases ran in turn, four times each. The first run is cold, and the range is that of the other three.

| Job | 0.18.0, first | Later | Now, first | Later |
|---|---|---|---|---|
| The settlement, a million events | 2.38 | 0.95 to 1.09 | 2.30 | 0.92 to 1.07 |
| TPC-H at scale 0.2 | 4.04 | 2.31 to 2.69 | 4.25 | 2.26 to 2.62 |
| `round(a - a / b, 2)` on 4 million rows | 1.54 | 0.71 to 0.93 | 1.34 | 0.69 to 0.80 |
| The same through a view, which was inexact | 0.54 | 0.30 to 0.40 | 1.58 | 1.13 to 1.37 |
| `WHERE a / b > 500`, which was inexact | 0.41 | 0.26 to 0.32 | 0.73 | 0.74 to 0.81 |

The settlement's `explain` is the same in both, line for line. Its later runs replace the first and do little work, so they mostly time admission. All 22 tables of TPC-H equal those of DuckDB 1.5.1.
A twin costs about 0.4 microseconds of a core for each row, to write its text and pass it to DuckDB. Neither job was timed at full size.
