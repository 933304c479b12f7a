# Runs in the queue were refused, or not seen to be late

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A roll-up that was submitted behind the month's first night was refused: no published run had its table. | Binding needs the table's columns, and a failed first plan was final. | If an open run will publish under the empty path, the submission is queued without a plan, as one that may read and write anything, and is planned at its turn. Its input is pinned only then. Holding the request instead would have lost its place, and blocked its client. |
| `reckon_run_late` stayed 0 for a night behind a run that would outlast its deadline. | Only a running run had an expected finish. | A queued run has that of the run at the head of its queue. |

A run that is refused when it is planned at its turn now counts as refused, with exit 2.

**Test.** `AdmissionTest.readerOfATableThatAnOpenRunIsTheFirstToWriteWaitsForIt`.
