# A test's debugger could leave a worker's thread suspended

**Who found it.** A reviewer of the failures in CI (a model).

**How it showed.** In `GridFaultsTest`, two workers took no debugger, and a later run never ended.

**Cause.** Each trap attached a debugger, and disposed of it while the worker's threads could still reach its breakpoint. The JDK's agent can then leave such a thread suspended for good.

**How it was reproduced.** The test itself never failed again. So a small program did what a trap does, in a loop on a busy machine: attach, set a breakpoint that four threads keep reaching, pause the process, leave, and wake it.

| The debugger | Rounds | Rounds after which a thread stood still for 10 s |
|---|---|---|
| Leaves, as in 0.9.0 | 513 | 3 |
| Removes its breakpoints and leaves, as in 0.12.0 | 1,127 | 1 |
| Removes its breakpoints, stays, and resumes every late event | 15,891 | 0 |

That explains the run that never ended. The loop never met a process that refused the next debugger, so that half is not reproduced; but no worker is attached to twice any more.

**Wrong guess.** The second row was our first mend, made without a reproduction. It only made the race rarer.

**Fix.** `Debugger` stays for the life of a worker's process, and each `Trap` removes only its own requests. No limit, timing, workload or seed of a test has changed.

**Test.** `GridFaultsTest`, and every other user of `Caught`.
