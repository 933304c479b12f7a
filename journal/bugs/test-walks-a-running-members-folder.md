# A test walked the folder of a running member

**Who found it.** A whole run of CI on 9e2602ef, on a busy machine.

**How it showed.** `ReplicatedLedgerTest.memberWithADamagedOrMissingClosedSegmentCatchesUpAsAnOldDisk` failed with
`NoSuchFileException` for `raft-meta.conf.tmp`, before it had done any damage.

**Cause.** The test was wrong. It counted closed segments with `Files.walk`, which reads the attributes of each name that it lists.
Ratis renamed its temporary file between the two steps.

**Fix.** The test lists the names in the segments' folder, and reads no attributes. Its faults and assertions are the same.
`WorkerNodeTest` walked the scratch folders of running workers in the same way, and now lists names too. It also uses the common wait of 30 s, where its own loop gave up after 10 s.
Some tests still copy the warehouse of an idle, running cluster; none of them has failed for it.

**How it was reproduced.** A thread made and deleted a file in that folder while the segments were counted 2,000 times.
The old test failed in the same way, and the new one passed.
