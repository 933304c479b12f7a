# A restore published a run that `status` had called failed

**Found by** an independent tester (a model).

**How it showed.** A run was cancelled while the warehouse took no writes, and `status` showed `failed`. Most disks were then restored, and it was published.

**Cause.** Only `cancel` waited for the failure's record.

**Fix.** The ledger lists each failure as unconfirmed, in the decision that fails the run. The leader confirms it once the warehouse has the record. Until then lists show `running`
with the cause in `waiting_for`, and a request for the run gets 503, so `run` exits with 3. A failure past the run's deadline is confirmed without a record, if no earlier
leader had the run: no log can hold its commit, and no later leader would propose one.

**Weighed.** The leader's own list of records needs no new format, but a new leader without its warehouse would take every old failure back. The ledger's notes of requests are limited to 1,024.

**Second find.** A tester (a model) submitted the key again. That refusal took the withheld failure's place, and was told. A key's latest failure now waits for the records of its earlier ones.

**Cost.** Ledger format 7, and one more entry for each failed run. A run that fails while the warehouse takes no writes ends with exit code 3 and not 1.

**Test.** `FormerLeadersLogTest.aFailureThatTheWarehouseLacks...`, `CustodyTest.withoutItsRecordAFailure...`.
