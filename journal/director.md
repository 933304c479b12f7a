# The leader's decisions about whole runs

## The problem

`SchedulerHost` had 613 lines. Besides giving the scheduler its thread, it decided when a run may start, when its deadline has passed, when a better plan replaces it, and whether its checks run again alone.
The simulator had its own, shorter copy: it enforced no deadline, ran no checks again, and started runs only once the warehouse was in step. So its seeds said nothing about those rules.

One bug lay between the two halves. The scheduler ended every run on the workers that it had not been given within 30 s of its term, on the belief that its host had started all by then. But the host starts none
while the warehouse is away. Coordinators that restarted during an outage of 36 s so threw away all finished work. An independent tester (a model) measured 55 CPU seconds done again, after 53.

## What was chosen

`schedule.direct.Director` owns the scheduler, reads the ledger through `LedgerView`, and proposes its commands. `Sequels` turns the scheduler's news into rounds, commits, revisions and failures.
A `Host` gives clocks, the ledger and the network, and a `HostedRun` does what needs the decoded plan. `SchedulerHost` and `SimulatedLeadership` implement both and decide nothing.

Before the scheduler ends a run that only workers have, it now asks whether the ledger has it running. The simulator checks every order to drop a run against the ledger, in every test and seed.
Without the fix, `DirectorTest` breaks that promise for outages of 36 s and 600 s, and not for 10 s. With it, seeds 0 to 2,999 kept every promise under 60,424 faults.

## Options that lost

- **Keep `scheduler` free of `ledger`,** with its own records for an open run. Both hosts would translate runs, executions and five commands, which is the copy that had drifted. `ledger` depends only on `plan`, so the dependency adds no circle.
- **Start the run without the warehouse,** so that the scheduler knows it. A ledger from an old disk could then run what has been published.
- **A longer wait than 30 s, or one that counts from the warehouse's return.** The first only moves the limit. The second leaves out a run that waits for room in the leader's heap, which the same rule would end.

## What the simulator still does not see

The search for a better plan is scripted, and the plan of the checks alone has the run's own stages. Its followers take no first look, so only a coordinator that has led before starts runs during its own. The random nights have no deadlines or checks; only `DirectorTest` does.

## What it costs

The main sources grew by about 540 lines, mostly for two interfaces that are each implemented twice. `SchedulerHost` has 343 lines.
The simulator now follows the ledger at every tick, as the leader does. What that costs `forecast` was not timed.
