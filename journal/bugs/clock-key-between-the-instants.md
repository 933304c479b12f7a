# A key from `now()` passed if three instants did not show it

- **Found by** independent testers (models).
- **How it showed.** The same file was billed twice under `id || current_time`, `id || (second(now()) = 17)`, `histogram(now())` or `row_number() OVER (ORDER BY hash(id, now()))`.
  And a sound key was newly refused: the start of each period in a recursive CTE whose periods end at `least(…, now())`.
- **Cause.** [The check](clock-key-through-a-lambda.md) refused only what an example showed to change, and took all that it could not compute for the input's. A TIMETZ constant was such a thing.
- **Fix.** The burden of proof is reversed, in `sql.index.clock`. A key is refused unless the clock reaches it in a way that is known to be steady.
  - The clock is disguised so that DuckDB leaves it in the plan, and does not fold it (`MarkedPlans`).
  - A formula of the clock alone is computed at 12,342 instants of a day. It is a period if it keeps each value for five minutes (`Pace`). So no list of functions is needed for `left(now()::VARCHAR, 10)`.
  - Where the instant meets the input, only a comparison, a selection such as `coalesce`, or a shift such as `now() - due` keeps it in sight (`Calls`). Every other call, aggregate or order is unsteady.
  - `stop < now()` proves that `stop` is not the clock (`Filters`), which is what makes the recursive key sound.
- **Test.** `IndexTest.aKeyIsRefusedThoughFewInstantsOrRowsWouldShowThatItChanges` and `theClockMayReachAKeyAsAPeriodOrABound`. All earlier cases of both directions pass unchanged.
  A patched build also followed every column of some 2,000 statements of the SQL tests, without an exception or a wrong width.
- **Cost.** A pipeline whose indexed table reads the clock is bound twice instead of four times, but the second time plans each statement two to four times more.
  An id that is put into a text, JSON or MAP with `now()` and taken out again is now refused, though it is sound.
- **Options that lost.** Accepting only a day or coarser would refuse the hour, which 0.14.0 documents. Accepting every `least(x, now())` as a bound would let a row that is dated in the future have the clock as its key.
- **Wrong guess.** A volatile disguise seemed to fit everywhere. DuckDB refuses it in a window's order and in `TRY`, so a second one fails to compute instead. Table functions compute their arguments either way, so there two plans are compared.
- **Still open.** The check sees no rows. `date_trunc(unit, now())` passes though a file may say `second`, since a unit for each contract is a sound use that 0.14.0 accepts.
  A key also passes if the clock only chooses its rows, as in `WHERE n = second(now())`. Refusing that would refuse a sample by `hash(id, now())`, whose ids are sound keys.
  `IndexUpkeepTest.aKeyOfTheInstantPassesIfTheInputGivesItsUnitOrTheClockChoosesItsRow` is expected to fail.
- **Regressions**, found by a tester (a model) and mended before the release. A macro's default of `now()` is folded when the macro is created, so such macros are now created again for each plan.
  A price times an age passed for a period with the sample price 2. A product with the input now only counts as a bound. Eight sound keys were refused, among them `lead(x, 1, now())`, a message of `error` and the length of a monthly series.
- **Sound keys that stay refused**, though 0.14.0 took them: a window that is partitioned by a text with `now()`, and periods that only a join's condition or `coalesce(ended, now())` keeps below the clock. `aSoundKeyIsRefusedInOneColumnWithAnUnsteadyValue` has the first two.
- **A further tester** (a model) billed twice with the time beyond 30 days, which was constant for the sample's age, and with the last element of a series of seconds. A shifted formula is now judged for three ages, and an element also rests on its list's length. The ages are still a sample.
- **Open after those mends**, found by the same tester. An age between two limits is constant at all three ages, so it is accepted and bills twice, as in 0.14.0. More ages would only move the gap.
  Refusing every shifted clock inside `least` or `greatest` was not tried for lack of time. And `id || (t < now())` is refused beside a macro whose default is `now()`, which 0.14.0 accepts. `IndexUpkeepTest` has an expected failure for each.
