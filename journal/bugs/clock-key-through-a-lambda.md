# A key from `now()` passed through a lambda, a `CASE` or a statement that runs whole

- **Found by** an independent tester (a model), and listed in the known issues of 0.14.0. A developer (a model) found `list` and `generate_series` while writing the tests.
- **How it showed.** An index on `list_transform([id], x -> x || now())[1]`, on `id || now()` in a recursive CTE, or on `CASE WHEN second(now()) > 30 THEN id ELSE -id END` was accepted, and guarded nothing.
- **Cause.** [The check](key-from-the-clock.md) read Reckon's plan, in which a lambda and such a statement are text. It computed the first instant's text twice, looked at no condition, and took two formulas of unlike shape for the input's.
- **Fix.** `Lineage` reads DuckDB's plan, which every statement has, and replaces the walk over Reckon's operators. `Formulas` makes the body of `list_transform` a formula of its own.
  `InstantKeys` computes each instant's own text, and counts a condition that changes. The instants are now 12:21:00.123, 12:22:37.986 and 12:22:59.4, so that every threshold on the seconds shows.
- **Test.** `IndexTest.theInstantIsFollowed...`, of whose first 23 cases 22 failed before, and `aSteadyKeyMayStandBesideTheInstant`.
  A wrong position in `Lineage` would refuse sound nights. So a patched build followed every column of some 600 bindings of the SQL tests, and compared each reference's type with its value's. It showed one omission, a PIVOT of over 20 values.
- **Cost.** A pipeline whose indexed table reads the clock is bound four times, and not three.
- **Wrong guess.** A comprehension with `IF` dropped the made-up element, so a filtered list also counts as the whole list.
- **Left open then.** Examples prove a change, and never its absence. `second(now()) = 17`, a rank by `hash(id, now())` and a later element of an unnested list pass, and so does a range of seconds that holds none of the three, such as 10 to 20.
  Refusing whatever reads the clock would refuse the run's day and a rank by age.
- **Not tried.** A sound key that shares a column with `now()` or `uuid()` is still refused. `Lineage` ignores which rows there are, and judging `uuid()` by examples would weaken a check that is exact today.
- **Checked by** another tester (a model), for whom 34 such keys were refused and 36 sound ones passed. `max(now(), 1)` and `histogram(now())` still pass, since no argument can be cast to their result.
  A third tester (a model) billed twice with `id || current_time`, as in 0.14.0.
- **Later.** [A check by structure](clock-key-between-the-instants.md) replaced `Formulas` and the three instants before the release, and refuses all of these.
