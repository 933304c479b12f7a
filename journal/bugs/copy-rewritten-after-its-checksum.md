# A worker's copy was rewritten after its checksum

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** `cp -p` changed one amount in a large file on a worker's disk, between its checksum and its scan. The size, the time and the fingerprint stayed, and the run billed what the list did not have. It was shown in one process.

**Cause.** A shared folder's stamps are compared before the commit. For the workers' disks the plan had only a sum over all copies, of which a run reads one.

**Fix.** A worker gives the stamp under which it took a checksum, and the plan keeps those of each large listed file. If a scan has read one under another stamp, its checksum is taken again before the commit, from a copy that has what was read.
Asking all machines for their stamps at the commit would have needed nothing in the plan. But one lost machine would then have had every file read again, and could have held a run that needed it no longer.

**Cost.** The plan grows by the path, the checksum and a number for each copy, for each listed file of over 256 KiB on the workers' disks. A worker's answer has one more field. An untouched night asks nothing more.

**Test.** `CorrectedCopyTest`
