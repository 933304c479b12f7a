# Runs failed since durable blocks could not be synced, though sound workers were left

- **Found by** an independent tester (a model) on real processes; the simulator had shown it in four seeds without a cause.
- **How it showed.** With `uuid()`, a cut between the only two workers, or three full disks of nine, gave "Could not sync durable blocks" five times.
- **Cause.** A failed sync was only logged, so the same three backups were asked each time. A silent backup was reported as the task's failure, so the leader never judged the link.
- **Fix.** A worker that cannot sync reports a full disk, and is avoided. Any number of backups may refuse, and then the blocks are synced where they are. Silent ones are reported as unheard, so that the task moves or one end is excluded.
- **Test.** `UnfitMachinesTest`. `RandomNight` now also refuses any failure that its faults did not cause; 4,000 seeds had no failure at all.

Syncing locally after a silence too looked simpler. But then both sides of a cut hold agreed choices that the other cannot read, and each new execution would end alike.
