# A project's night was refused because it had waited for `recover`

**Found by** an independent tester (a model).

**How it showed.** A scheduler repeated a project's night while the ledger was being rebuilt. It got 400 and "the run was planned outside all projects".

**Cause.** The request's project was chosen from the empty ledger, and the request then waited behind the recovery.

**Fix.** Once ledger and warehouse are in step, the project is asked for again. If it has changed, the answer is 503, and the repeat finds it.

**Test.** None in the suite, since the request must fall inside the recovery. The tester's case was run again.
