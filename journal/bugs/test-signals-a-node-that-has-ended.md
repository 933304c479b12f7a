# A test signalled a node that was ending by itself

- **Found by** a whole run of the tests for 0.15.0.
- **How it showed.** `WarehouseIdentityTest.coordinatorsThatAreSetUpAfreshOnAnUnmountedWarehouseDoNotStartAtOne` failed with "kill: No such process".
- **Cause.** The test was wrong. A coordinator logs that the warehouse may not be mounted, and exits. The test waited for that line and then sent SIGTERM, which worked only while the exit was slow.
- **Fix.** The test waits for the exit, and now also demands the exit code 2. The only other caller of `Node.terminate` drains a worker that must be alive.
- **Test.** The same one.
