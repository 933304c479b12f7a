Superseded by [billing once by declaration](../billed-once.md).

# A depot's stale file was billed again

**Found by** an independent tester (a model).

**How it showed.** One depot of three failed to upload, and Tuesday invoiced Monday's file once more.

**Cause.** The guard asked only whether most rows repeat.

**Fix.** One file of the events with the size and fingerprint of an earlier run's refuses the night. The ledger's sample has every file of a night with up to 128;
beyond that, and for older runs, the leader reads the last 32 runs' records (`RepeatedFiles`). A hash of each file's least row was rejected: a next night that repeats
a tenth of a file's rows would have the same one by chance.

**Test.** `DoubtsTest.oneStaleFileIsRefusedHoweverSmallAPartOfTheNightItIs`, with 3 files and with 200.
