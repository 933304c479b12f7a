# The fault tests excused failures and read no logs

**Found by** a review of the tests (a model).

**How it showed.** A key could fail four times for any reason, so a run that failed wrongly and passed when repeated was no
finding. A warm-up that failed on every node broke no test. `RowCheck` read a table through a glob, which casts every file to
the types of the first.

**Fix.** `Faults` records for how long each worker and the store may have been away. `FailureCheck` wants each failure, also one
that only a status showed, to name a cause, and finds that cause in the history. The spans err towards excusing: a killed worker
is away until the leader knows it again, and a woken one for 5 s more. `LogCheck` names what may never be in a log, and not what
may, since most warnings are the right answer to a fault. `RowCheck` describes each file.

**Tests.** `PlantedFaultsTest` plants each. Once, by hand, the engine was also changed to fail its first run with "No worker has
been reachable for 30 s", and to log a failed warm-up. `RandomFaultsTest` reported both.

**Wrong guess.** That every refusal carries the flag `refused`. The loser of two `--replaces` learns so at its commit, as a plain
failure, which the old allowance had hidden. `BillCheck` now judges it as a refusal.
