# A test shared a table's name with another

**Who found it.** CI, on release 0.10.0.

**How it showed.** `LongHistoryTest.keysInManyRangesAreFoundAndClaimedOnce` failed there, and nowhere else.

**Cause.** Its class shares a cluster with others, which ran in the order of the file system. A first index is refused beside an earlier run that has the same tables and no claims, and the test's table had a common name.
CI's output and that release's commits are lost, so this is the likeliest cause, and not a certain one.

**How it was reproduced.** On 73991b96, with the table named `total` and `DeliveryTest` run first, the test fails with "1 earlier run(s) of the same tables have no claims in the unique index".

**Fix.** The table has a name of its own, and classes run in a fixed order. `Office` answers that refusal as an operator would, by skipping the runs of other tests.
The product was at fault too, since it adopted runs by such likeness. It now only refuses by it.

**Test.** The test itself.
