# Functions of time where the clocks change

## The problem

An independent tester (a model) found two wrong bills outside UTC. `date_trunc('hour', t)` of Berlin's first 02:15 was the second 02:00, so
usage got the next hour's price, and a filter on it kept other rows than its values said. `date_diff('day', ...)` was one short for a stay that began
on a day without a midnight in Santiago. The reference and DuckDB 1.5.1 agreed with both, so no comparison with DuckDB could have found them.

DuckDB's ICU functions clear fields of the local time and resolve it anew, which loses the offset. `date_diff` then counts whole units between two such results.

## The sweep

`OffsetChangesTest` takes 17 instants around each of 14 past changes, and compares 46 formulas of all pairs with `java.time`, as planned and in the reference.
The changes have half hours, a quarter of an hour, two hours, no midnight, two midnights, a step back into the day before, and a skipped day.
They are past ones, so that the JDK's table and DuckDB's agree. With `date_trunc` and `date_diff` mended, 13 of the 14 still differed:

| Formula | Difference | Verdict |
|---|---|---|
| `time_bucket` of days or months with a zone | 25 hours early in Havana's first midnight hour, nearly a day early in Kathmandu; weeks began on Tuesday in Apia after its skipped day | Mended |
| `age` | A day off if the earlier instant has the later local time | Mended |
| Plus one day, into a repeated hour | Keeps its offset | Our expectation was wrong: `ZonedDateTime.plusDays` does the same. |
| A series of days over a skipped hour | Stays an hour later | Each step is added to the last. Documented. |
| `date_sub('day')` | Counts the days that can be added, and no skipped day | A sound definition, which the test now states |
| Minus one day, into Apia's skipped day | Goes back two dates, where `java.time` stays in place | Left |

Parts, formats, casts, `AT TIME ZONE`, `make_timestamptz`, `last_day` and shifts by hours or months had no difference.

## Options

| Option | Why not, or why |
|---|---|
| Replace the overloads in Java, as for nanoseconds | One call and unchanged plans, but Java would need DuckDB's rules of zones, and the JDK's are of another date. Not built. |
| Macros that hide the functions in every database | Every pipeline would get other plans, though UTC has no fault. Not built. |
| A mend that looks for the call in the plan | DuckDB computes `date_trunc('hour', now())` as it binds, so no plan shows it. Not built. |
| A mend that goes by the text, outside UTC | Chosen. `time_bucket` with three arguments names its own zone, so it is rewritten in UTC too. |

The macros work on local times, for which DuckDB's functions are right. The instant passes through a lambda, so that a random one is drawn once.
Their cost has not been measured. A macro without a type casts each instant several times, so these calls are surely slower outside UTC.

## Two decisions of meaning

- **A day with two midnights starts, by its label, at the second.** Its first hour then lies before the label. The first midnight would be truer, but
  a DATE is cast to the second, so `date_trunc('day', t) = DATE '2020-11-01'` would have lost Havana's whole day.
- **An hour whose start was skipped.** Subtracting the local minutes gives 01:30 for 02:45 on Lord Howe Island. We keep the 02:30 of `java.time` and DuckDB there.
  On the Chatham Islands `java.time` cuts 03:50 to 04:00, which lies after it, so there we subtract.
