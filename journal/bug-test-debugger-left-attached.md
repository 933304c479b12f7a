# A test's debugger could stay attached to a worker

**Who found it.** A reviewer of the failures in CI (a model).

**How it showed.** In `GridFaultsTest`, two workers took no debugger, and a later run never ended.

**Cause.** It is not confirmed, since the failure did not come again. `Trap.close` left in the background with its breakpoints still set, and nobody waited for it.

**Fix.** The trap removes its breakpoints first, and waits until it has left each awake worker. If that hangs, the test that caused it now fails by name.

**Test.** `GridFaultsTest`.
