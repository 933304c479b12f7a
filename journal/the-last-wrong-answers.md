# The wrong answers that 0.16.0 left

[Its checks](checks-of-0.16.0.md) left three wrong answers, six refusals that 0.15.0 did not have, and two doubts.

## Exact cents

The rule is that a rounded or cast formula of exact numbers has the value of exact arithmetic. [The first design](exact-cents.md) stays, and each missing form is spelt so that it can read it.

| Form | Rule |
|---|---|
| `CASE a / b WHEN` | It is written as the comparisons that DuckDB makes of it. |
| A cast of `[...]` or `{...}` | Each element is cast. |
| `//` with a DECIMAL | It is a quotient, and of integers it is none, so its type decides. Our first plan was to read that from the plan by position, but DuckDB gives an inner operator no position and folds constants. A trial now binds it with a drawn factor that holds its key. |
| One text for FLOATs and for exact numbers | A key that has stood for both is split by its SELECT and its tables. Splitting every key at once would part `GROUP BY t.a / b` from a selected `a / b`. |

One `COLUMNS(...)` over a FLOAT and a DECIMAL is one text with one rewrite. The function now takes a FLOAT as it takes a DOUBLE, and `cast_to_type` gives each column the type that it had.
So the FLOAT's own column can differ in its last bit from the same formula selected apart. Writing out the columns would have needed their names, which only a plan has.

A `PIVOT` takes one aggregate, where the rule below needs three. If a formula does not bind with three, its three integers are packed into one and summed as a BIGNUM, which the planner adds up like any other sum.
`list` of the fractions would also be one aggregate, but holds every row. The packed number passes as text, so it is not the usual form; its speed was not measured.
It also tells rows apart, so `sum(DISTINCT a / b)` became exact with it.

### Sums of quotients

The manual listed `round(sum(a / b), 2)` as a limit. But no column of DOUBLEs is in it, so the rule covers it, and it is a likelier bill than all of the above.

| Option | Outcome |
|---|---|
| An aggregate of fractions | Not built. Denominators grow with each distinct divisor, and the planner could not add partial sums. |
| One sum at 18 decimals | Not built. A third three times is 0.999..., which `floor` gets wrong, and it overflows at 10^20. |
| Sums of the whole parts, of 86 bits of the rests and of a tally, and then the simplest fraction in the range that they leave | Chosen. All three are sums of integers, so every plan, window and `FILTER` works as before. |

By arithmetic, that range is rows / 2^86 wide, or 4e-16 for 30 billion rows. The true sum is found whenever its denominator is below 2^43 / sqrt(rows), so every tie is. A sum that is no tie is taken for one
only if it lies that near to it. So this is not exact in the strict sense, and the manual gives the bound. A single quotient beyond 10^38 now fails such a sum, where it gave a DOUBLE.
`min` and `max` carry the fraction beside its nearest DOUBLE, so they may confuse two values that share one.

Measured: wrong groups among 14,586, of 600,000 uneven rows with new seeds, against Python's fractions. Reckon ran on a cluster of two workers, with `--plan naive`, and as `reference`.

| To cents | DuckDB 1.5.1 | Reckon, all three ways |
|---|---|---|
| `sum(a / b)` | 143 | 0 |
| `sum(a - a / 1.2)` | 1,689 | 0 |
| `avg(a / n * 15)` | 92 | 0 |
| `max(a - a // 1.2)` | 1,468 | 0 |

It costs. These are seconds of a whole run over 16 million rows in 1,000 groups, on four cores of a machine at a load of 33 to 40, in turn. Their answers were not compared.

| Formula | Seconds |
|---|---|
| `sum(a / n)`, in DOUBLEs | 1.24, 1.38, 1.00 |
| `round(sum(a / n), 2)` | 3.02, 3.93, 3.36 |
| `sum(round(a / n, 2))` | 2.01, 1.51, 1.76 |
| `round(sum(round(a / n, 2)), 2)` | 3.54, 4.65, 4.45 |

The formula runs three times a row. One function that gives all three parts would cut that. The settlement has no such sum.

### What the rule does not cover

- **A comparison outside a rounding** rounds and casts nothing. Made exact, `a / b <= 7` would keep other rows than `q <= 7` over a view's `a / b AS q`, so moving a formula into a view would change a filter. It would also take equal quotients from hash joins.
- **A key of `GROUP BY`** is a DOUBLE that names its group. Rows with different fractions can share it, so the group has no one fraction. A key that is itself rounded is exact.
- **`printf` and `format`** take no exact number. They make a DOUBLE even of a plain DECIMAL and show its binary value, so no quotient is at fault, and their format may be a column.

## The corrected roll-up

A correction that had been read was spared by every later run, so that a chain can be repaired. [Earlier](checks-of-numbers-in-0.16.0.md#the-corrected-roll-up) we had put aside the exact rule for its search and for the order of repairs. It is built now: only the later runs that
build on the correction's own line spare it (`Descent`). Nothing stored has changed.

- The search goes by paths alone, without filters or times. A narrower one can deadlock: A's repair would wait for C, C's for B and B's for A, where C's wildcard shows B but had never seen it.
- It runs only when a correction meets a later, outdated table.
- Repairs were sorted by place. Now each comes after all that it would be refused for.

A new test makes histories of four pipelines that read each other at random, corrects runs, and follows the advice. In 300 of them no advised repair was refused, and each ended. The suite keeps 60.
The test with 998 stale nights takes 0.9 s in all.

What is left is a true circle: a roll-up takes in a night that has read that roll-up. It has the shape of a carried balance, and stands with the limits.

## Short years and flags in a report

No rule about the column ends this and keeps undeclared reports working. Take one file with `12/31/26` and `yes`, and two reports. One copies the columns or asks for `paid = 'yes'`, and is right today.
The other takes the latest day. A rule that does not look at the SQL treats both alike, and has three choices.

| Choice | The first report | The second |
|---|---|---|
| Text, as now | Right | Wrong |
| Refuse | Stops, though it is sound | Safe |
| Guess the type | Publishes other types and values, and its `strptime` fails. The country `NO` is false, and `04.01.27` may be a day of 2004. | Right if the guess is |

Reports were promised that they keep working, and a pipeline that bills is refused already. So it is stated as a limit. Refusing would be a small change in `UndeclaredColumns`, and would stop every report on a file with a column of `Y` and `N`.

## The refusals that 0.15.0 did not have

| Refusal | Now |
|---|---|
| The repeat of a published key, beside a checksum without its file | Mended. We had kept exit 3 so as not to call a short night whole. But the repeat says only that this key is published, and it already passed over `_temporary`. A new key is still refused, and so is the repeat once the file is there. |
| `month(day) = '01'` beside a guessed integer | Mended. A comparison that reads no BIGINT column can meet no guess, which takes no tracing. Once the month is a column it is refused, and keeps its test. |
| `n/a`, `12,50` or a number below an empty sample, only copied | Stays, by the argument above. Here the issue's rule chose the refusal, since 9 above 10 is a wrong amount. |
| `now()` that only filters, in a recursive statement | Stays. Such a statement is one operator, and its columns feed each other. Telling filters from values there is the analysis that was deleted. |
| `now()` as a macro's default | Stays. DuckDB wants a constant there, which can keep no mark. Passing `now()` in the call works. |
| An aggregate of a nested interval, used twice | Stays. Its plan is the very plan of two aggregates that DuckDB has merged. |

Each that stays has a test that is expected to fail, and a row among the known issues.

## The two doubts

Both were real, and each test failed before its fix: [the reference trusted bounds in an unknown order](bugs/bounds-in-an-unknown-order.md), and [a store that ignores `If-Match` could show a void run](bugs/late-manifest-over-a-marker.md).

## Errors that were told by their text

The checks' report is now the kind `FINDINGS`. DuckDB passes on only a text, so the one place that gives its errors their kinds reads a mark at the start. Before, any error that quoted the report's words passed for it.
A check of a run records the folder of the claims that it found lost. A record of an earlier format has none, and counts for any of the run's claims until the next check.
