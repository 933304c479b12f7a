# A committed run that could not be made again held up every pipeline

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** Monday was committed, and then lost its staged files and its input. A report that shared nothing with it did its work and stayed `committed`
until an operator made Monday void. So it did while a stray file lay in Monday's place, and `series start` was refused for every series.

**Cause.** The leader published in the order of the commits, and stopped at the first run that could not appear.

**Fix.** A commit waits only for the earlier ones [that it depends on](../passing-a-stuck-run.md), and `void` follows the same rule. A run's status names only what holds up that run.

**Wrong guess.** A pass first went on only after errors that do not count as passing. A file in a run's place is an I/O error, which does, so the test on real processes hung.
Now only a store that is away or throttles ends a pass early.

**Test.** `StuckRunTest`, `PassedRunTest` in the simulator, and `LostStagingTest.aRunThatWaitsForAnOperator...`.
