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

## Refused forms and differences in 0.17.0

A statement with one of the following runs whole on one worker, and `explain` says so. Keep it small by moving the rest
into views. It cannot also use `next_number`, a macro, a cast of a text column to a date or time that is implicit, nested or by `from_json`, a text column compared with a number by `USING`, in a subquery of `IN` or in `GROUP BY`, a window ordered by a random value, or an
ASOF RIGHT or FULL JOIN. DuckDB loses rows of such a join, so `reckon reference` refuses it too. With a window other than `row_number`, it runs in a process of its own.

- A recursive CTE, or `USING SAMPLE`.
- An inner or left ASOF join that has a condition besides its equalities and its one inequality.
- A collation, or a value of type ENUM, UNION, VARIANT, BIT or GEOMETRY. No column of a view or table can have these.
- A `LIMIT` that is a percentage or a subquery.
- `json_each` or `json_tree`; `VALUES` or a table function over a subquery.
- A random value inside a join condition, a lambda, `VALUES` or grouping sets.

Refused: `PIVOT` without listed values, `POSITIONAL JOIN`, `rowid`, sequences, `setseed`, `alias`, BIT constants, `bitstring_agg` without bounds, and sorting by a MAP of intervals.

Reckon rewrites the SQL that DuckDB is known to compute wrongly. A few forms have no exact rewrite, and are refused:

| Refused | Write instead |
|---|---|
| `list_distinct`, `list_unique`, `list_intersect` or `approx_top_k` of intervals; a quantile of, or a map lookup by, lists or structs that hold intervals | The same on their `epoch()` |
| `lag` or `lead` with its own `ORDER BY` and `IGNORE NULLS`, over a named window or a part of the partition | That order in the window |
| `SELECT DISTINCT unnest(s), x`, for a struct, if ordered by anything but the result's columns | `s.*` |
| `strptime` with formats both with and without `%z`, if called after a dot or on a macro's list | `coalesce` of one `try_strptime` for each format |
| Grouping sets with a column of an outer query, or in a macro with two spellings of one key | One spelling, and no outer column |
| Nanoseconds that gain or lose a zone in `cast_to_type` or inside a struct | A cast to microseconds first |
| A DECIMAL quantile in a macro that is called with `OVER` and has overloads, defaults, a subquery or a lambda | The macro's formula |
| `corr`, `regr_r2`, `regr_slope` or `regr_intercept` of DOUBLE after `(...).`, or in a macro that is called with `OVER` | The plain call, with `FILTER` or `OVER` |
| A column without an alias in a table macro or a subquery in `FROM`, if it has a parameter or `*COLUMNS` and Reckon rewrites it, as it does `median(p)` or a read of a file | An alias |
| Constants such as `[INTERVAL 1 MONTH]` and `[INTERVAL 30 DAY]`, which compare as equal, in one statement with aggregates or windows; an aggregate of such a constant that is used twice | `CASE` |
| Outside UTC: a TIMESTAMPTZ that becomes JSON by an implicit or nested cast, or as a map's key beside other instants | `to_json`, which writes UTC; a key of VARCHAR |
| `position(a IN b)`, `trim(BOTH ...)` or `substring(... FROM ...)` beside a macro of that name | Commas between the arguments |
| In `reckon reference` or on one worker: a `RANGE` that may end at `0 PRECEDING` or start at `0 FOLLOWING` | `CURRENT ROW`, or an offset such as `greatest(n, 1)` |
| In `reckon reference` or on one worker: a subquery that uses an interval of the outer query | Its text, cast inside the subquery |
| In `reckon reference` only: some `TRY_CAST`s and `from_json` calls of nested times, as in a macro | A cast of each text by itself |

### Differences from DuckDB 1.5

The engine and `reckon reference` embed DuckDB 2.0, set to behave as 1.5 does: `1 // 0` and `1 % 0` are NULL, `x -> x + 1`
is a lambda, `~` matches the whole text, and averages have the same bits. A test compares the numeric, date and text functions with those of 1.5.1.
In these cases 1.5.1 is wrong, and Reckon differs:

| SQL | DuckDB 1.5.1 | Reckon |
|---|---|---|
| `date_trunc`, `date_diff`, `age` and `time_bucket` of instants where the clocks change | Can be an hour or a day off | Follow the clocks |
| `(1, NULL) IN (SELECT 2, 3)` | NULL | false, as in standard SQL |
| A `RANGE` that starts at `0 FOLLOWING`, or at an offset that is 0 in some rows | Lacks the peers before the row | Has them all, as in standard SQL |
| A `RANGE` that ends at `0 PRECEDING` | Lacks some of the row's peers | Has them all, as in standard SQL |
| `levenshtein`, `hamming`, `jaccard`, their kin and the `?` of GLOB, on text such as `Köln` | Count bytes | Count characters |
| `round` or a subtraction of integers or dates that overflows; `factorial(-1)`; a malformed pattern from a column | Can answer | Raises |
| `atanh(-1)`; `avg` and `age` of infinite times; `bit_count` of the HUGEINT -1 | A wrong sign or a finite value | Can differ: minus infinity, an infinite average, 128 |
| `list_contains([], NULL)` | NULL | false, as `IN` is in standard SQL |
| `parse_filename`, `parse_dirname` and `parse_dirpath` with an option that is NULL in some rows | Can take another row's option | As without one, in those rows |
| `substring_grapheme` with a negative length | Can give characters outside the range | Only those inside it |
| `histogram` and `list_cosine_similarity` with a NaN | Count it as another value; -1 | Count it apart; NaN |
| A collation inside a struct or a row | Ignored | Followed |
| `SELECT * SIMILAR TO 'a.'` | Matches a part of a name | Matches the whole name |
| A DECIMAL of 19 digits or more as a DOUBLE, as in a division | Can miss the nearest DOUBLE | Can differ in the last bit |
| A folder's key with numbers or dates beside `NULL` | Is text, so that `'9' > '10'` | Keeps its type |
| `struct_position` of a repeated value | The last position | The first |
| `typeof((1, 2))`, `to_json((1, 2))` | `STRUCT`, an object with one key twice | `TUPLE`, an array |
| `INTERVAL '1 day -1 hour' = INTERVAL '23 hours'` | false | true: intervals compare by their whole length |
| `least`, `greatest` and `max(x, n)` of intervals; `ORDER BY` and `list_sort` of those with mixed signs | By months, then days, then the time | By their whole length |
| A key that grouping sets spell in two ways, such as `o.customer` and `customer` | Two keys, so that lines lose theirs | One key |
| `quantile_disc` of 100 values at the DOUBLE 0.55 | Can be the 56th | The 55th |
| `min`, `max` and `median` of TIMETZ | By local time | By instant, as `<` does |
| `median` of an even number of intervals | The lower of the middle two | Their mean |
| `quantile_cont` of a DECIMAL with over 18 digits, or of over 1e12 units | Can be a unit short: 3.92 for 3.93 and 3.93 | 3.93 |
| `fill` of DECIMAL, integers and dates | Rounds up or down by the row's place, and goes astray beyond negative values | Within a unit of the line |
| A rounded or cast quotient, such as `round(61.98 / 0.8, 2)`; `round` of the DOUBLE 1.005 | Can be a unit off: 77.47; 1.0 | Exact: 77.48; 1.01 |
| `round_even` of a DECIMAL or an integer | A DOUBLE, which can miss a tie: 1.01 for 1.005 | The exact value, of the same type |
| `fsum` over an infinity, and `favg` over a frame with one | NaN, unless that row comes last | The infinity, as `sum` gives |
| A covariance over a frame with an infinity | NaN, or an infinity if that row comes last and it is the second argument | NaN |
| A FLOAT cast to DECIMAL, such as 1234567.5 | Rounds twice: 1234567.52 | From the stored value: 1234567.50 |
| A DECIMAL cast to a narrower one that it nearly fills, such as 99.500 to `DECIMAL(3,1)` | NULL from `TRY_CAST` | 99.5 |
| A filter such as `TRY_CAST(x AS TINYINT) >= 1`, on an integer that does not fit | Can pass | Drops the row |
| A window's total of a `random()` column | Can draw the values again | The total of the rows' values |
| `median` and `quantile_cont` of timestamps before 1970 or far ahead | Can be a microsecond off | Rounded as in other years |
| A DECIMAL sum of more than 38 digits | Can have 39 | Raises |
| `error(NULL)`; a cast of text that would drop a word, an offset, a century or an id's last digits; `strptime` of `27` as `%Y` | NULL; some drop it | Raises |
| The frame of a NaN, in a descending `RANGE` that ends before the current row | Some of the NaNs | All of them |
| An ASOF join's left row whose time is NULL | Can match | Never matches |
| A bad cast under a `TRY`, `CASE` or `COALESCE` that guards it, if the query has the cast twice or before a long `IN` list | Can raise | The guard holds |
| A TIMESTAMPTZ `IN` a subquery of TIMESTAMPs | Takes them as UTC | Takes them in the run's zone, as `=` does |

In these both are right, and Reckon has the result of 2.0:

| SQL | DuckDB 1.5.1 | Reckon |
|---|---|---|
| `mad` of a DECIMAL with over 18 digits; `skewness` and `kurtosis` | | The last digits can differ |
| `skewness` of equal values | NaN | NULL |
| `+` and `-` of `DECIMAL(18, s)` | Keep 18 digits, and raise on a carry | The same value, in a type with room for the carry |
| The least integer `% -1`; a cast of -0.4 to an unsigned integer, or of a TIMESTAMPTZ to TIMESTAMP_S or its kin | Raises | The value |
| `avg` of TIMESTAMP_NS | TIMESTAMP | TIMESTAMP_NS |
| The text of a list with a backslash, or of an offset with seconds | Has no quotes; lacks the seconds | Has them |
| `approx_count_distinct` | | Another estimate |
| The name of a column without an alias | | Can be spelled otherwise |
| `CAST({Id: 1} AS STRUCT(id INTEGER))` | Renames the field | Keeps `Id` |
