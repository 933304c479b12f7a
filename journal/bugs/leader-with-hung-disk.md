# A leader whose disk hung stopped the ledger

**Found by** an independent tester (a model), who held the syncs of the leader's log.

**How it showed.** Every command ended with "no majority", although two coordinators were sound.

**Cause.** Ratis's leader commits nothing that it has not stored itself, and goes on sending heartbeats, so nobody stands against it.

**Fix.** A member whose log has had entries waiting for 10 s without storing any says so in status, and hands over if it leads.

**Test.** `HandOverTest.aLeaderWhoseOwnDiskHangsGivesWay`.
