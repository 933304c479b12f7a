# One run with very many series ended the coordinators

**Found by** an independent tester (a model).

**How it showed.** With a series for each of 500,000 customers, coordinators with 512 MiB ended for memory, and did so again after a
restart.

**Cause.** Nothing bounded the series, and every execution and every entry in the warehouse carries all of them.

**Fix.** A ledger holds at most 100,000 series, and a run gives a new one a name of at most 200 bytes. `NewSeries` is asked in each task, by
the scheduler as reports arrive, and before the commit. A series that exists can always be drawn from, so a larger ledger goes on working.

**Test.** `HeavyRunsTest.aLedgerTakesSeriesUpToItsLimitAndThenOnlyDrawsFromThose`

**Limits.** Runs that commit at the same moment are each held against the limit alone. The ledger also keeps the range that each run drew
from each series, so many nights of very many series still grow it.
