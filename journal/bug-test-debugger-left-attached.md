# A test's debugger could stay attached to a worker

**Who found it.** A reviewer of the failures in CI (a model).

**How it showed.** In `GridFaultsTest`, two workers took no debugger, and a later run never ended.

**Cause.** It is not confirmed, since the failure did not come again. `Trap.close` left in the background with its breakpoints still set.

**Fix.** The trap removes its breakpoints before it leaves. I also had it wait for each awake worker, but an independent reader (a model) showed that all workers are paused at that moment, so that wait went again. The next trap waits until it can attach.

**Test.** `GridFaultsTest`.
