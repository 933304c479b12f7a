# Some formulas on times differed from DuckDB 1.5

An independent tester (a model) found it in 0.9.0. `avg` of dates and a TIMESTAMP_NS plus an interval gave nanoseconds, and failed beside
9999-12-31. `epoch_ms` of a TIMESTAMP_MS failed, and `least` after `DISTINCT ON` was refused. The [comparison of every
function](../every-function.md) added `fmod`, the parts of a late TIMESTAMP_S, and `'30'::INTERVAL`.

**Cause.** DuckDB 2.0 has new overloads for nanoseconds, and prefers them. `Restrictions.hasColumnList` took the call after the bracket for
an alias.

**Fix.** `CastsToNanoseconds` makes those casts dearer than the ones to TIMESTAMP, which mends all such functions at once.
`ShiftedNanoseconds` replaces the sums, `fmod` has its old formula, and an interval's text needs a unit.

**Test.** `MendsTest` and `EveryFunctionTest`.
