# A full warehouse was called full workers' disks

**Found by** an independent tester (a model), as a lead.

**How it showed.** The run failed with "The disk of every worker is full".

**Cause.** A task reports the same kind of failure for its scratch and for its output.

**Fix.** The message names both, before the last error. The two are still not told apart.

**Test.** None, since only words changed.
