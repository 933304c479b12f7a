# One unfit worker failed a run while the others restarted

**Found by** an independent tester (a model).

**How it showed.** With one full disk, a pause of the two other workers failed the run after 4 s: "The disk of every worker is full". A
worker without the input did the same, and called the file gone.

**Cause.** Both verdicts looked only at the live workers.

**Fix.** While a worker of the run's roster is lost, and has not itself failed the task, such failures hold the task as a store's outage
does. The unfit workers try again after pauses, those tries count neither against the task nor as progress, and `status` names the awaited
worker.

**Test.** The last three tests of `UnfitMachinesTest`.

Parking the task was rejected: a disk that is freed meanwhile would stay unused. The first version still failed within half an hour, since
attempts that only waited on the full worker were counted.

**Cost.** If a worker is lost for good during a run, and all other disks are full or a file is really gone, the run fails at its deadline or
after an hour, and no longer within seconds.
