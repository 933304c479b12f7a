# Casts that DuckDB computes while it binds

## The problem

`CastWriter` guards every cast of text to a date, time or interval that is in a plan. DuckDB 2.0 computes the constant
arguments of most functions while it binds, so `hour(([trim('2027-01-04 03:15:00 PM')]::TIMESTAMP[])[1])` arrived as
`hour` of 03:15. Two rounds of patterns over the SQL had each left cases, since the text need not stand in any string.

| Option | Evidence | Outcome |
|---|---|---|
| Switch the folding off | No setting does, and the arguments of table functions must be computed | Not possible |
| Bind again with doubtful strings spoilt (`FoldedCasts`, as in 0.3.0) | Blind to `strftime(..., '%p')` and to concatenation | Removed |
| Casts of our own in the binding database (`StrictCasts`) | Sees the value, however it was made | Chosen |
| The same on workers, in place of the guards | A call into Java for each value | Not built |

The cast asks an ordinary database for DuckDB's own conversion, then applies `WholeText`. A constant whose cast fails is
not folded, so it stays in the plan and meets the usual guard: `TRY` gives NULL, and a branch that no row takes does no harm.

The JDBC driver registers no casts and hides its connection, so `CastApi` reads the handle out of the driver's holder. That is
safe only because the version is pinned; any test that binds fails if the layout moves. The driver's newer sources use the second
C API, and a first version built on that crashed at once: this release holds a connection of the first.

## What goes past it

The wrong guess was that a registered cast replaces any other. DuckDB keeps the first for a pair of types, and ICU registers those to
TIMESTAMPTZ and TIMETZ at the start. They drop a century, and a word after a TIMETZ's offset. JSON and VARIANT convert their texts without
asking the registered casts at all. For a statement that mentions either, `HiddenCasts` binds a copy without zones, or with each conversion
going by way of text, and refuses if a cast of ours then meets a partial text. This part still rests on editing SQL: if the copy does
not bind, [each constant is bound alone](bugs/constant-hidden-by-a-zone.md).

Probing and reading also found faults on columns:

- `from_json` with a structure such as `"STRUCT(a TIMESTAMP)"` dropped words. A pattern had turned the structure's times into text;
  the structure is now written from the type.
- The check for statements that run whole had three gaps: `from_json`, a cast out of VARIANT or ENUM, and an implicit cast
  whose operand had a guard somewhere inside. Each is now refused.

## Texts that are read whole, and yet cut

`id = '1.4'` and `day < '2027-01-04 10:00'` cast the text without being asked. In DuckDB's plan such a cast has the position of its operand, and a written one
has its own, which is how `CutConstants` tells them apart. `day <= '2027-01-31 23:59:59'` is common and right, and stays.

The first guard of `strptime` was written with the plan, and so missed calls that DuckDB computes as it binds, statements that run whole and
`reckon reference`. `TimeGuards` now hides `strptime` and `timezone` behind macros in every database, which reaches all of these. Its test of the year looks at the result, since
four digits in the text can be an offset; so each text is parsed twice, at a cost that was not measured. A typed overload for integers in
`INTERVAL (n) HOUR` failed, as DuckDB does not know the type of an `unnest` when it picks one.

A macro repeats its arguments, so a guard's condition names a number once: `n - trunc(n)` failed on `floor(random() * 5)`. Nor may it use a lambda
to make a format, which is no constant inside the user's lambda. A typed overload also takes every `unnest` and casts it: one for DATE dropped a timestamp's time.
It fails on an outer column in a lateral item too, so the guards have none. The price: `AT TIME ZONE` refuses a bare NULL and a TIMESTAMPTZ_NS, until they are cast.

A text column that is compared with a number raises if the cast would round (`ComparedTexts`). How it tells such a cast from a written one is in [its own entry](bugs/text-rounded-in-comparison.md).

## Cost

Binding the settlement job, with its sources pinned: three pairs of processes side by side at a load of 24, the last 80 of 120 binds.

| Version | Fastest, ms | Median, ms | First bind, with pinning, ms |
|---|---|---|---|
| 0.3.0 | 71, 72, 74 | 106, 119, 107 | 1,216, 1,444, 1,172 |
| With these casts | 70, 73, 78 | 102, 115, 109 | 1,285, 1,512, 1,272 |

The second row also no longer binds statements with `row_number` twice; the two changes were not timed apart. A process's first bind
opens a second database and links the callback.

## The rules for texts and times in 0.17.0

Reckon fails rather than drop a part of a text:

- A cast to a date, time or interval reads the whole text or fails, and `TRY_CAST` gives NULL. Use `strptime` for `03:15:00 PM` or a
  two-digit year, and TIMESTAMPTZ for a zone or an offset other than UTC. A DATE may be cast from a timestamp's text.
- A zone such as `BST`, `EST` or `UTC+5:30` fails, also in `--time-zone`, `strptime`, `make_timestamptz` and `AT TIME ZONE`. Write `Europe/London`.
- A text that becomes an exact number or a date without a cast, as in a comparison, must fit that type. So `'2.60'` against 3 fails, and so does a
  time of day against a DATE. `INTERVAL (n) HOUR` fails if `n` has a fraction.
- A constant may have a time of day where only its day counts: as the upper bound of `<=` or `BETWEEN` on a DATE, in `date_diff('day', ...)` or `year`, and as an
  open end from the year 2099 on, as in `coalesce(day, '9999-12-31 23:59:59')`.
- A constant that is nested in JSON, or that a macro casts to a type with a zone, can be refused where `TRY_CAST` would give NULL.

A cast or a date part of nanoseconds cuts them off, so 23:59:59.9999999 stays in its day. A cast of any other value to TIMESTAMP_S or
TIMESTAMP_MS rounds; `date_trunc` cuts. Intervals compare by their whole length, with a month as 30 days and a day as 24 hours.
The rules of time zones are those of the embedded DuckDB, so a new law takes a new release of Reckon, and not a new JDK.
Where the clocks change, a repeated local time means its later instant, and a skipped one moves on by the gap. That also goes for the midnight
that `date_trunc` and `time_bucket` give for a day or more. `date_trunc('hour', t)` keeps a repeated hour apart from its twin. `date_diff` counts days on the
calendar, and `age` compares what the clocks showed. A series of days adds each day to the last, so it keeps the shift of a skipped hour.
