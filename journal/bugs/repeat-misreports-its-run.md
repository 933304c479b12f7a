# A repeated key misreported its run

**Found by** an independent tester (a model); the last form was known from the fault harness.

| How it showed | Cause | Fix |
|---|---|---|
| With the warehouse or the workers away, a repeat exited with 1 and `"state": "failed"`, while its run was open or published. | A repeat is planned to be compared with the run, and a failure of that was passed on like a failed run. | It answers 409 and exit 3, and says how the run stands. Attaching without the comparison could return a result for other input. |
| A repeat announced its `--deadline`, which the run ignored. | The line was printed before the run was known. | A further line gives the run's own. Taking the new one would let a second client end another's run, or move `06:00` to tomorrow. |
| A new leader without the warehouse called a published run `committed`. | The old one had said `published` before the ledger noted it. | Status says what the ledger says. It costs a run one more commit, of a few milliseconds. |

**Tests.** `AdmissionTest.whatAClientWasToldOutlastsTheLeaderAndTheWarehouse`, `RunCommandTest`.
