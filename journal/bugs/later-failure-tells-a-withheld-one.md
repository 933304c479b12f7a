# A key's second failure told of a first that was withheld

**Found by** an independent tester (a model), twice.

**How it showed.** The warehouse took no writes, so a cancelled run was still shown as running. Its key was submitted again and missed its deadline, and `status` called it failed.
After the ledger's disks were restored, the first run was published.

**Cause.** The first fix taught one of two copies of the condition that a key's latest run waits for its earlier ones. `cancel` used that copy, and `status` the other.

**Fix.** There is one condition now.

The tester's first script had seemed to hold, because `status` listed no run at all. It waited 5 s for each withheld failure, its client gave up after 3 s, and blamed a missing majority.
All failures now share one wait of 1.5 s.

**Test.** `CustodyTest`, on the key `timeless`, and for the wait `RepeatedRequestsTest.aChangeThatHasActed...`.
