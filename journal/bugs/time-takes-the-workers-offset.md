# A TIMETZ took its offset from the clock of each worker

An independent tester (a model) found it. On the evening before the clocks change, one worker's clock was five hours ahead, and equal shipments got two tariffs in one table.

**Cause.** DuckDB casts a text or a TIME to TIMETZ with the offset that the zone has at the present instant of the process. `AT TIME ZONE` on a TIMETZ does the same.

**Fix.** We called every scalar function and every cast of dates and times, 8,554 calls in all, under two clocks that were two and a half years apart. Only these forms differed, besides the clock's own functions, which were pinned already.
`ZonedTimes` gives a plain cast the offset of the admission. In a zone whose offset changes, it refuses the forms that the plan cannot reach: a statement that runs whole, a cast of a list or struct, a TIMETZ column of a text file, and the move to another zone.
We thought of registering our own cast in every database, which would reach all forms. But it would have to know the admission, or else turn a sound `TRY_CAST` into NULL.

**Cost.** Those refusals. A TIMETZ constant no longer makes its statement run whole. A constant without an offset, such as `TIMETZ '14:00'`, gets that of the moment at which the leader binds it, which is one value for the whole run.

**Test.** `MachineStateTest`.
