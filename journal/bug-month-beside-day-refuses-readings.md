# Readings were refused beside a variable for the month

**Found by** an independent tester (a model). **Open;** no fix was tried.

**How it showed.** With the variables `day` and `month`, the second night of meter readings was refused, though each row had a new date. 0.6.0 ran it. After the advised `--again`,
yesterday's readings beside new rates were billed twice, as with 0.6.0.

**Cause.** `Resemblance.outweighsVariables` takes a shared month for the same night. The two nights are then a precedent that does not ask whether the events are unchanged.

**Test.** `UndecidableNightsTest.readingsOfANewDayRunBesideAVariableForTheMonth`, expected to fail. The second bill has none.
