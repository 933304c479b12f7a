# A damaged entry that was given up stopped every later recovery

**Found by** an independent tester (a model).

**How it showed.** An entry of the logbook was cut short, and a recovery went on with `--accept-loss`. The next recovery of a lost ledger asked for that option again, which would also have given up any newer loss unseen.

**Cause.** A takeover lists the entries that it gives up, but only missing ones were compared with that list. And it listed none behind the last entry that could be read.

**Fix.** The list includes a damaged end, and a reading leaves out the damage that a takeover has listed.

**Cost.** None; the format is the same. A damaged end that an earlier release gave up is asked about once more.

**Test.** `CustodyOnEachStoreTest.aDamagedEntryIsAskedAboutOnce`.
