# Mishaps are a trial of their own

The random faults never met `void`, `recover`, `replace`, restores, deadlines, damaged or full disks, or five coordinators. Adding
them to `RandomFaults` would have changed what every known seed does. Each also needs an operator who follows the manual, and some
need a cluster at rest to begin with. So `RandomMishapsTest` draws them, with the same clients and checks.

- The checks leave out the statuses of an old ledger, and what an old warehouse showed. What a client was told always counts.
  Before a recovery, a run may be forgotten until its numbers have been shown.
- A full disk is `prlimit --fsize=0` on the running process. A small file system would need a mount that outlives the process.
  The node's log cannot grow meanwhile, so `LogCheck` does not see that time.
- The first trial hung after a `replace` and the loss of all five disks, since the harness had not given the others the new
  `--members`, as the runbook asks.
