# A repeated `namespace drop` got 404

**Found by** an independent tester (a model).

**How it showed.** The answer was lost, and the next leader knew no such namespace.

**Cause.** Only one leader knew the ticket.

**Fix.** The ledger records the answer, as for series and indexes.

**Left.** If the leader dies between the drop and that record, the repeat acted anew. That was [a second bug](repeated-drop-takes-a-later-namespace.md).

**Test.** `RepeatedRequestsTest.aRepeatGetsItsFirstAnswer...`.
