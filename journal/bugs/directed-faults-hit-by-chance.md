# Directed faults hit their moment by chance

**Found by** a review of the tests (a model).

**How it showed.** A test paused the workers when status showed the moment, waited 200 ms for reports, and tried up to ten nights.
A worker whose report was still under way looked busy, and a test failed twice without a known cause.

**Fix.** The workers of directed tests run with the JDK's debugger agent. `Trap` sets a breakpoint where an attempt has done its
work, or where a Parquet file lacks only its footer, and lets threads pass until the moment has come. The thread that stays cannot
have reported. The tries and the wait are gone, and a run that never reaches its moment fails the test.

**Options that lost.** A hook in the engine would ship with it. Running the workers in short slices only makes a miss rarer.

**Cost.** The test names two methods of the engine. The workers of `RandomFaultsTest` run without the agent.
