# Binding in a process of its own

## The problem

DuckDB looks at neither an interrupt nor a memory limit while it parses and binds. Two rounds of counters had covered aliases, macros, overloads, methods, built-in macros and `CASE x`.
[Five more forms](bugs/cube-fills-the-leader.md) still took gigabytes of the leader.

| Way | Verdict |
|---|---|
| Count those too | A third round, and nobody can list what DuckDB expands or folds. |
| A trial in a child, and then the real binding in the leader | Binds everything twice, and the leader still takes as much as the limit for each of five requests. |
| A new process for each request | Its start takes 1.4 s of processor time. |
| **The real binding in a warm child** | It asks the leader for sources and histories, and returns the pipeline in the form in which plans are stored anyway. |

The child watches itself, so a paused leader changes nothing. It is judged by its growth and by processor time, never by the clock. It ends when its standard input closes.
A request waits a second for a busy child before another starts, since that one may be waiting for input. One that was killed is replaced, and its job done again once.

## The limits

Measured with `reckon explain` on four busy cores, once each.

| Pipeline | Before, in one process | With 1 GiB and 3,000 bytes a character |
|---|---|---|
| `IN` with 70,000 numbers | 2.4 GB, 28 s of processor time | Refused |
| 14 aliases that each double the last | 1.5 GB, 11 s | Refused |
| Four cubes of ten columns | 1.9 GB, 36 s | Refused |
| 300 views of 300 columns | Not measured | 0.4 GB, 13 s, a result of 15 MB |
| 30 nested `CASE x`, a constant of 4 GB | | Refused in 3 to 5 s |
| 30 nested macros, 30 doubling aliases, 26 levels of `*, *` | | Refused in 16 to 26 s |

So our first limit refused what had worked, and it became 1.5 GiB and 4 KiB a character. That [still did](bugs/modest-statements-are-refused-for-memory.md), and it is now 3 GiB a statement.
In 614 bindings of the SQL, planner and random tests, the child's pipeline was equal to the one bound in place.

## What it costs

- Each coordinator has one more process of about 230 MB, part of it shared, and up to five for a minute after a burst.
- A coordinator's start and a local `explain` take about a second more of processor time.
- Doubling macros and aliases were refused at once. That now takes up to 30 s of processor time.
- `reckon reference` bound in its own process until 0.15.0, without the count of nested `CASE`.
- On other systems than Linux only the time and the heap are limited.
- Planning is still the leader's. It has had [limits of its own](bugs/planning-without-a-limit.md) since 0.15.0.

## Wrong guesses

- `Runtime.halt` runs DuckDB's static destructors, and a thread that was still binding then crashed, with another status. The child calls `_exit`.
- We deleted all counters, and 30 nested `x IN (a, b)` then hung the sampler. Those copies are the optimiser's, which also runs outside binding. `InCopies` counts them in the bound plan, where no macro or alias is left.
- The cache of fast starts lost the binder's classes, since the rehearsal no longer loaded them. It now binds once by itself, which took the child's start from 1.9 to 1.4 s.
