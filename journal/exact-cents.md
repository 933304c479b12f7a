# Exact cents

Since 0.19.0 [the bound plan carries the fractions](fractions-in-the-plan.md), and the text edit that this entry describes is gone.

## The problem

DuckDB's `/` casts DECIMALs and integers to DOUBLE. 61.98 / 0.8 is exactly 77.475, the DOUBLE quotient is 77.47499999999999, and `round` billed
77.47. `ceil(2.1 / 0.3)` was 8. An independent tester (a model) found a tariff a cent low on 32,511 of 900,000 lines. No test of ours could see it,
since all took their expected values from DuckDB.

The fix had to keep the published types, refuse no report, and give one result in every plan, in statements that run whole and in the reference.

## The options

Wrong cents among 200,000 random prices, modelled in Python against `fractions.Fraction`. Prices are below 1,000, and divisors are drawn from
0.07, 0.16, 0.19, 0.2, 0.4, 0.6, 0.8 and 1.2. The last row has prices below a billion, and rates between 0.5 and 2 with six decimals.

| Rounded to cents | 0.15.0 | Read the DOUBLE's shortest text | Read its 15 digits | Take a tie within 3 × 2^-53 | One fraction |
|---|---|---|---|---|---|
| `a / b` | 7,385 | 7,657 | 0 | 0 | 0 |
| `a / 30 * n` | 1,278 | 1,224 | 0 | 0 | 0 |
| `a / b + c` | 7,542 | 7,476 | 0 | 0 | 0 |
| `a - a / (1 + b)` | 2,665 | 2,665 | 3 | 1,363 | 0 |
| Large `a / rate` | 0 | 0 | 17 | 2 | 0 |

No rule on the DOUBLE is exact. A wide one forgives cancellation and invents ties in large amounts, and a narrow one does the opposite.
A fraction is exact, but cannot pass through a column that is a DOUBLE. So there are two rules:

1. **A rounded formula is one fraction** (`ExactFormulas`). This is where cancellation happens, so the other rule need not forgive it.
2. **A DOUBLE within a single quotient's error of a tie or a whole unit is taken for it** (`Rounding`). Dividend, divisor and quotient are
   each rounded once, hence 3 × 2^-53. Fifteen digits, as PostgreSQL reads them, are up to 15 times wider. They would also move
   `floor(epoch(t))` of 23:59:59.999999 into the next day.

The second rule has a price, which the last row shows: 2 cents in 200,000 that were right are now wrong, if such a quotient is rounded only after
a view. The manual states the bound of 14 digits.

These were considered and not built:

| Option | Why not |
|---|---|
| `/` gives a DECIMAL, as in Spark | It changes published types, and `a / 30 * n` is still cut before it is multiplied. |
| Every quotient is the DOUBLE nearest to its fraction | It changes the last bit of published columns and of indexed keys, and takes all division away from the Java operators. |
| Rewrite the bound plan, where macros, aliases and types are settled | Statements that run whole and the reference run from text, so the rule would be written twice. |
| Follow a view's column to its formula | The result would depend on what the tracing understands. |
| A numerator and a denominator in HUGEINT arithmetic | It overflows where 0.15.0 gave a value. |
| `coalesce(exact, as written)`, which needs no types | It copies each operand, so a chain of rounded aliases would grow fourfold at each link. |

## How the text is rewritten

`Formula` splits a rounded argument at its operators, and leaves each part without a quotient to DuckDB. The rest becomes a postfix `Program`, which
one Java function runs on the operands' vectors, in longs until they would overflow. CASE and `coalesce` stay SQL, since their branches must stay lazy,
and carry their fraction as text.

The text knows neither types nor scopes, so DuckDB judges both. A macro or an alias is written out only if the plan stays the same. A formula is
rewritten only if the result binds, with exact operands. Whatever fails either trial keeps its text and gets the second rule, so nothing is refused.

## The cost

Nanoseconds a row, over 4 million rows in one thread, on a machine that was busy with other work. The best of three alternating runs counts.
The first column is DuckDB 2.0 alone. In 0.15.0 `round(x, n)` was already a Java function, and was not measured.

| Formula | DuckDB | Now |
|---|---|---|
| `round(a / b, 2)` | 55 | 91 |
| `round(a - a / (1 + b), 2)` | 63 | 110 |
| `round(a / b, 2)::DECIMAL(18, 2)` | 74 | 147 |
| `round(coalesce(a / b, 0), 2)`, whose fraction passes as text | 62 | 472 |
| Five divisions, beyond 64 bits | 63 | 992 |
| `round`, `floor`, `::DECIMAL(18, 2)` and `::BIGINT` of a DOUBLE | 51, 5, 27, 7 | 12, 9, 18, 12 |

DuckDB looks a cast up by its exact target, so each database registers 789 of them, in about 6 ms. The settlement rounds no quotient, and its
statements are not rewritten.

[A later entry](the-last-wrong-answers.md#exact-cents) adds sums of quotients and the rare spellings.

## What went wrong on the way

- Reckon's own SQL relied on the binary `floor` and `trunc`: the position of a ranked quantile, the test whether a file's DOUBLE is a whole number,
  and `fmod`, which went negative. The comparison of all functions with DuckDB 1.5.1 found the last.
- The function for casts first had the name of one of our macros. No rewritten cast bound, and each fell back to the second rule without a word.
  Only the comparison with fractions showed it. That is the weakness of a trial, so `ExactCentsTest` tries each spelling on a value that the second rule misses.
- `typeof` is computed as DuckDB binds, so no plan showed that its formula had FLOATs, and it answered DOUBLE. Its argument is now left alone.

## The rules in 0.17.0

| What | Counts |
|---|---|
| Rounding | `round`, `round_even`, `ceil`, `floor`, `trunc`, and `CAST`, `TRY_CAST` or `::` to a DECIMAL or an integer, also of the elements of `[...]` or `{...}` |
| The formula | `+`, `-`, `*`, `/`, `//`, `%`, `abs`, `least`, `greatest`, further roundings, `CASE` with its comparisons, `BETWEEN` and `IN`, `if`, `coalesce` and `nullif`, and `sum`, `avg`, `min` and `max` of groups, windows and `PIVOT`s, also by way of macros and of aliases in the same `SELECT` |
| Its operands | Any value that is a DECIMAL or an integer, such as a column, `sum(amount)`, `count(*)` or a window's total |

Any other value of type DOUBLE is rounded as a tie or a whole unit if it lies within 3.3e-16 of its size from one. That covers the error of a
single quotient, so `price / share` may also be rounded after a view, a CTE or a temporary table. That is exact up to 14 digits, counting those of the
dividend before its point, the divisor's decimals and the decimals that are kept. The DOUBLE 1.005 is rounded to 1.01 too.

A rounded `sum(a / b)` is exact if the sum's own denominator is below 10^7, as that of a tie is. Any other lies within 10^-15 of the truth before it is rounded, even over
30 billion rows. Each of its quotients must be below 10^38. It takes several times as long as `sum(a) / 30`, so divide the sum where the divisor is the same.

If one `COLUMNS(...)` meets exact numbers and FLOATs, the FLOATs' formula is computed in DOUBLEs, and keeps its type.
