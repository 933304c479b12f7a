# A run that was made again showed its first rows and kept its second claims

**Found by** an independent tester (a model).

**How it showed.** A leader was paused just before its rename, and the staging was emptied. The next leader made the night again, with another random sample, while
the old one woke and renamed. The next night then billed 89 of 1,000 ids again, and 89 never.

**Cause.** Publishing took any manifest of the same run for its own. Whose rows were visible was asked before that, and not at all just after a commit.

**Fix.** `Warehouse.publish` returns the receipt that is visible, which it had read anyway. Unless that has the ledger's claims and contents, the run is not called published, and
the next pass takes those of the manifest. A recovery learns the returned receipt too. Looking again before the rename would only have made the window smaller.

**Test.** `RemadeClaimsTest.theFirstClaimsCount...`.
