# Keeping DuckDB's wrong answers out

## The problem

A tester (a model) tried DuckDB's public bug reports on 0.8.0, and ordinary billing SQL published wrong rows with exit 0.
`least(stay, INTERVAL 72 HOUR)` billed 72 hours for 26, and 23:59:59.9999999 on 31 December fell into January. Our tests compare with
DuckDB, so they could see none of it. `MendsTest` therefore has expected rows that were worked out from the input.

## DuckDB 2.0.1

It mends months that were taken for 30 days, the `FILTER` of a `PIVOT`, chains of JSON arrows, and six of nine rarer statements.
The move broke four things of ours, and the existing suites found each:

| What changed | Effect | Mend |
|---|---|---|
| A string that is given to `hash` gets a cast in the plan | No `next_number` was recognised | Look one level deeper |
| `quantile_disc` snaps a DOUBLE fraction to a near position | Our quantiles by rank were one place off | The same margin, 2^-50 of the count |
| `timezone(zone, NULL)` is ambiguous | `NULL AT TIME ZONE 'UTC'` was refused | The guard gives NULL a type |
| Plans are 9% longer (37.4 MB for 34.3) | A statement of 260,000 terms ran out of memory after 15 s, before its size was checked | The count of terms refuses from 250,000 |

Four workarounds could go: the FULL JOIN that stood in for a LEFT JOIN of arrays, with its two refusals; blanking out `USING KEY`; the
refusal of `WITH ORDINALITY` on a constant; and reading each DOUBLE constant back. These were tried and are still needed: a window
ordered by `random()`, sorting a MAP of intervals, a SEMI JOIN on intervals, `row_number(ORDER BY x) OVER ()`, and `{Id: x}` beside `{id: x}`.

## Where to mend the rest

| Option | Reaches | Verdict |
|---|---|---|
| Edit our own plan | Planned statements | Leaves whole statements and the reference wrong, and constants, which DuckDB computes as it binds. Used only for ASOF. |
| Macros that hide the function in every database | Everything | `least` takes any number of arguments, and a macro that chooses by type names each three times, so nesting grows as 3^depth for pipelines without any interval. Not built. |
| An overload of `least` through the C API | Everything | By DuckDB's costs of casts, `least('a', 'b')` could choose it too. Not built. |
| Replace the cast through the C API | Everything | Chosen for nanoseconds. |
| Edit the text if the plan shows the fault | Everything but constants | Chosen for the rest. |

`Mends` has one rule: if the plan shows a faulty form, rewrite the statement and its macros, bind again, and refuse if the form is still
there. So a rewrite need not know every spelling, since what it misses is refused. A sound statement pays one walk over its plan.

Constants escape that rule: `epoch(least(INTERVAL 1 DAY, INTERVAL 30 HOUR))` is a number in the plan. Looking for constant calls in the syntax would
miss aliases and macros' parameters. So a statement with `least` or its kin is bound once more, while a temporary macro that cannot be computed
hides the function. Three forms lose a clause before there is a plan, and are edited by their tokens (`LostClauses`, `OrderedMacros`).

Binding the settlement takes 287, 264 and 282 ms of CPU, against 300, 272 and 296 in 0.8.0: means of 100 binds with only the quick compiler,
each pair sharing one core of an overloaded machine. The first bind of a process takes 2,070, 2,020 and 2,750 ms against 2,080, 1,940 and 2,780.
Run one after the other, the noise was larger than the difference: 194, 233, 212 and 246 ms against 225, 219, 245 and 226.

## Nanoseconds

`year(t)`, `last_day(t)` and `t - u` all imply one cast, which rounds. Replacing it mends them all, also in lists and constants, with no list of functions.
`StrictCasts` says that a callback into Java is too slow for rows, but that one runs a query for each value. This one converts a vector:
4.2, 4.6 and 5.8 ns a row for a scan with the cast, against 5.5, 5.5 and 4.9 with DuckDB's own.

The fear was that the optimiser would still round a column's least and greatest value, and prune the row. Its source shows that registered
casts pass on no statistics, and a test filters files of one row each. The casts that add or remove a zone belong to the ICU extension and cannot
be replaced, so their operands are cut first. Casts of microseconds to TIMESTAMP_S and TIMESTAMP_MS round in 1.5.1 too, and stay.

## Intervals

Some 30 functions that order or compare were tried on plain and nested intervals. `least`, `greatest` and `min(x, n)` have kin that
are right. Quantiles of nested intervals, `list_distinct`, `list_unique`, `list_intersect` and a map's nested keys have none, and are refused.
`approx_top_k` counts `1 day` and `24 hours` apart, which stays: it is an estimate.

## Grouping sets

A plan shows that two keys are equal, but a column has no position in it, so it does not show which text they came from. The first try bound each
key alone and compared the results. That was wrong: a plan numbers columns in the order in which they are named, so every column was number 0, and
`way` was replaced by `land`. A test with rows worked out by itself caught that, where the reference agreed with the run. Keys are now bound in pairs.

DuckDB adds a correlated subquery's outer columns to its keys, and these look like a second spelling. Grouping sets with an outer column are therefore refused.

## The outer ASOF join

In 2.0.1 it ends, but on one thread it gives 448 rows of 459: it loses right rows whose hash partition has no left row. On four threads it was right in one try.
No text means the same, since `*` and unqualified names would see the right side twice, and `debug_asof_iejoin` needs a type with an infinity.
So `AsOfJoin` makes it of our own operators, which also spreads it. Whole statements and the reference refuse it.

## Time zones

The CSV reader used the JDK's rules (2026a), and DuckDB showed the result by its own (2026e). Copying DuckDB's transitions into Java was considered. But the reader
already hands DuckDB the times without a zone, so it now hands over those with a region's name too, and asks it only which names exist.
The JDK's rules still serve a `--deadline` that is a time of day, since a client loads no DuckDB and prints the instant that it took, and Spark's legacy calendar, which a JDK wrote.

## The known issues

- **The reference's partial reading of a time** is refused. After its edits the query is bound again, and a tried cast of nested text without a guard ends it. That also covers a `from_json` whose structure is a macro's parameter.
- **The sign of a computed NaN** is not wrong: all NaNs are equal in SQL, and IEEE 754 leaves the sign of an arithmetic result open. A refusal would also meet a plain `k + 'NaN'`. The manual defines it.
- **A DECIMAL median in a macro** is not wrong: -0.345 has no DECIMAL(3, 2), and both neighbours are as near. The manual defines it.
- **The last bits of statistics** are a limit of promise 2, and the tests hold plans to eight decimals of each other.
- **The bit in a spilled block's head** is still unchecked in 2.0.1, by its source and by `SpillHeaderTest`. DuckDB reads and deletes the file in one call, and its C API
  can register no file system. The only refusal is to forbid spilling, which would fail sound runs for the sake of one bit on a faulty disk. It stays.
