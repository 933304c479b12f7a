# What a table's types become in its files, and what else SQL lost in silence

## The problem

Flat columns of common types go through our own Parquet writer, and all others through DuckDB's. The reference run used
DuckDB's too, so `reckon compare` called two equal losses equal. Values of the types that DuckDB 2.0 writes were
read back with DuckDB, pyarrow and Spark 4.1:

| Type | What came back |
|---|---|
| HUGEINT, which every sum of integers is | A DOUBLE. Two ids of 20 digits were one, so a second night billed nothing. |
| INTERVAL | Cut to milliseconds; `2000 hours` as `83 days 08:00:00`; a negative one failed the run. Spark refused the file, and pyarrow gave 12 bytes. |
| TIMETZ | Moved to UTC. Spark refused the file. |
| `[NULL, [1, 2]]` as `INTEGER[2][]` | Right in DuckDB, an error in pyarrow, and **`[null, [null, 1]]` in Spark** |
| UUID, TIME, TIMESTAMP_NS | Right in DuckDB and pyarrow. Spark refused the whole file. |
| An infinite TIMESTAMP_MS | Spark failed on it |

The arrays were not suspected. They were in the list only because it was to have every type.

## The choices

| Types | Options | Chosen |
|---|---|---|
| INTERVAL, TIMETZ | Refuse them; fail on a value that does not fit; a struct of numbers; text | Text. `end - start` is an ordinary column, so a refusal breaks many pipelines, and a failure on one night's value is worse. Text is exact and casts back. |
| UUID, TIME, TIMESTAMP_NS | Text; Parquet's types as they were; those, and a schema for Spark in the footer | The last. Spark takes the entry `org.apache.spark.sql.parquet.row.metadata` in place of its own conversion, and then reads bytes or counts, exactly. The other readers, and `published/` over older runs, see no change. |
| Where to convert | In the plan; in the writer | In the writer, so that a later statement reads the table with the types that it has in DuckDB. |

The reference has to write the same types, so it shares `PublishedTypes`. What it does not share is trust: it reads each file
back, casts it to the table's types, and compares a digest of the values' text. `PublishedTypesTest` holds the expected
text of every type for each of the three readers. pyarrow and Spark run only with `-Dreaders.python=PROGRAM`.

As text, `1 month` and `30 days` differ, and either may stand for a group. One of the fuzzer's 200 seeds met that, so its
judge lets the engine show the other form only if a second plan gives exactly the same, and if the engine equals DuckDB exactly on the
same rows with `3 months` for `1 month` and `72 hours` for `24 hours`. With no allowance at all, seed 15 failed on a valid `DISTINCT`.

## Checks

`error` is a macro in every database, which gives a NULL message a text. So plans, statements that run whole and the
reference all have it from one place. Whether a check "calls error" is read from its own text and its macros. The plan
would mislead: DuckDB puts an `error` into every scalar subquery. A view's `error` does not count either, or
one guard far upstream would switch off every `SELECT ... WHERE total < 0` after it.

## Casts of text

DuckDB 2.0 skips a word after the seconds of a TIMESTAMP, and anything after those of a TIME or INTERVAL. The casts to numbers,
booleans and UUIDs dropped nothing in 19 tries. Text that does not match a pattern gets a prefix, on which
DuckDB's own cast fails. A call of `error` would not do, since `TRY` refuses to hold one.

10 million clean timestamps, one thread, single runs on a busy machine:

| Form | Seconds |
|---|---|
| The cast alone | 0.54, 0.79 |
| A regular expression first | 1.84 |
| `LIKE` for the usual form | 0.77, but it lets `03:15:PM` through |
| `GLOB` for the usual form, which won | 1.00 |

The rule for CSV fields is a different one and stays apart: a cast of `'1.5'` to INTEGER, or of a timestamp's text to
DATE, asks for the loss.

A wrong guess: that every cast is in the plan. DuckDB computes the constant arguments of most functions while it binds,
as in `hour(TIMESTAMP '...')`, so a statement with a doubtful string is bound again with guards in its text. The same
folding loses the sign of a NaN, and not only in table functions, as was thought; such a statement now runs whole.

A second wrong guess: that guards in the statement were enough. Of 55 probes, 32 still dropped a word: casts in macros,
implicit and nested casts inside an argument, table functions, and computed texts. Binding again with each doubtful string
spoilt mended those, but could not see a text that no string holds. [Casts of our own](folded-casts.md) replaced that.

The reference guards explicit casts to a plain date or time, and refuses doubtful constants. It is still DuckDB's in an
implicit cast of a column, and inside a list or struct, where the engine fails and it does not.

## Numbers behind a formula

The search for digits below has since been [replaced](bugs/gap-hidden-by-digits.md).

The gap check took any column computed from a number for that number. A list of allowed functions fails both ways:
`lpad(n, 6, '0')` is the ordinary form, and cuts the millionth invoice to `100000`. So concatenation, casts and
constructors are proof, `CASE` and `coalesce` are followed branch by branch, and any other result must contain the number's
digits, row by row. `2027000000 + n` passes, and `n + 1` does not. In a list the digits must stand apart: at first `[8, 15, 22]`
counted as showing 1. A single number can still be found by chance, as 1 is in `greatest(n, 10)`, though 2 then is not.

Numbering and publishing 5 million rows on two workers took 2.4 and 1.1 s with the plain number, and 5.0 and 3.7 s with only its `lpad`.
A pipeline that publishes the plain number anywhere pays nothing.

## Left

- DuckDB's writer gives `nan` and `-nan` one entry in its dictionary. The reference's digest found that, in 7 of 1,000 random pipelines, so
  such tables are [written without dictionaries](bugs/results-differ-from-duckdb.md#the-listed-differences).
- The reference refuses a left join of fixed-size arrays. No setting keeps DuckDB off the faulty path.
- `bitstring_agg` without bounds is refused. DuckDB takes them from file statistics, so no one result is right.
- DuckDB sorts a MAP of intervals by months, days and time in turn, so that `25 hours` comes before `1 day`. Such a sort is refused.
- A sum of DOUBLE over a window's frame can differ in its last bits between plans.
