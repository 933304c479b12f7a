# A rebuild counted ages from the day of the adoption

- **Found by** an independent tester (a model).
- **How it showed.** A night chose its rows by `age(sent) < INTERVAL 20 DAY`. Rebuilt a day later, it claimed another shipment, with exit 0. And a table with `now()` without an alias failed to bind.
- **Cause.** A rebuild stops the clock in the SQL's text. That missed `age` of one argument, and renamed columns that have no alias.
- **Fix.** `Clock.ageEdits` gives `age` the night's day. `x.age()` is refused, with the advice to write `age(x)`. The comparison names the rebuilt table's columns by position.
- **Test.** `IndexTest.aRebuiltNightCountsAgesFromItsOwnDay` and `IndexUpkeepTest.columnsOfTheClockNeedNoAliasToBeRebuilt`
- **Cost.** None.
- **Still open**, found by an independent tester (a model). The fix takes the table alias `age(y)` without `AS` for a call, and renames a column that is read as `"age(ts)"`. Such a rebuild fails, where 0.14.0 ran it.
  The fix stays, since the old bug claimed wrong keys. `IndexUpkeepTest.aNightWithATableAliasNamedAgeIsRebuiltOnlyWithAs` is expected to fail.
