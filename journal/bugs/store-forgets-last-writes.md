# A store that forgot its last writes left a run `published`

**Found by** reading the manual, which admits that some stores do not sync, and by an independent tester (a model) who read the recovery.

**How it showed.** A test takes back each of a night's writes in turn. A lost manifest or logbook entry was noticed. With only a file lost,
status went on calling the run published, until `output` or a reader named the file. After `recover --accept-loss` the warehouse had no record
of the lost night, so a ledger that was later rebuilt from there forgot its key, and would have billed it again.

**Cause.** The audit read only manifests. The recovery wrote only the ends of the series.

**Fix.** The leader also looks for every file, in a hundredth of its time, and a run that lacks one is `missing`. A recovery enters each published run
that the warehouse has no record of. The entry names one file that never exists, so that no release publishes it as an empty run.

The first version took a look that the store refused for a lost file, and so called sound runs `missing`. An independent tester (a model) found that.

**What no design can fix.** A store that says "stored" and then forgets cannot be told from a sound one before it has forgotten, and by then the run
may have been read and its input deleted. If ledger and warehouse are both restored from one older backup, all that Reckon can read is what it read on the day of
that backup, when the next number was right.

**Test.** `CustodyOnEachStoreTest.eachWriteThatTheStoreForgetsIsNoticed` and `.aLookThatTheStoreRefusesCallsNoRunMissing`.
