# `coalesce(day, '9999-12-31 23:59:59')` was refused

- **Found by** an independent tester (a model), as a regression of 0.6.0.
- **Cause.** `CutConstants` refused every bare string that loses its time as it becomes a DATE, but for a direct upper bound.
- **Fix.** The time is let go where the consumer reads only the day: such a bound, `date_diff`, `date_part` or `date_trunc` in days or longer units, and `year` and its kin. That passes down through `coalesce`, `CASE`, `greatest` and `least`. In those and in the default of `lag`, a day from the year 2099 on is an open end, whatever reads it.
- **Test.** `ComparedTextsTest`, in both directions.

Letting every `23:59:59` go lost: `ts <= coalesce(day, '2027-01-31 23:59:59')` would leave out that day's events, and the comparison can stand in a later view.
For an open end the same holds only for events on that far day. `day = '9999-12-31 23:59:59'` is still refused, since tables do hold that day.
