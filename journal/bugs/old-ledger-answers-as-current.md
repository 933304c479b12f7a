# A ledger that was behind its warehouse answered as if it were current

**Found by** an independent tester (a model), for `status`; the other routes by reading.

**How it showed.** After every coordinator's folder was rolled back, and until `coordinator recover`, `status` gave old ends of series and left
published runs out. `GET /v1/runs/KEY` called a published run queued, or unknown, and `cancel` answered that it had cancelled it.

**Cause.** Only `run`, `output`, `retire` and `series start` asked whether the warehouse was ahead.

**Fix.** If the warehouse's own records show that the ledger has missed something, `status` has an `error` in place of runs and series, as it has without a majority. A
run's route, `cancel` and `void` answer 503, so a waiting client carries on after the recovery, or ends with exit code 3.

A stray run in the warehouse does not count, or copying one there would end every waiting client. Nor does a forced recovery by itself. The first version counted that, and
`RepairTest` showed a current ledger falling silent in the middle of `recover`.

**Cost.** A new leader answers these routes only after its first look at the warehouse, or after 1.5 s if that takes longer; 5 s in a process that has
just started. An old ledger is shown from then until the look ends. With 5 s for all, a second tester (a model) saw `status` report no majority while the store was down.

**Left.** [A ledger that cannot see its warehouse](../ledger-limits.md#an-old-ledger-that-cannot-see-its-warehouse-shows-what-it-has).

**Test.** `OldLedgerTest`.

The shorter look at a new leader has no test of its own: `status` went wrong in only 2 to 3% of calls, and the tester's script is all that showed it.
