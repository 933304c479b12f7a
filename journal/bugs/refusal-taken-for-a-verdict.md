# A store's refusal was taken for a verdict on a run

**Found by** an independent tester (a model), in five forms, with a gateway that answered 403 to the leader for seconds.

**Cause.** A refusal has the kind of failure that a damaged file has, and only the writes of a commit told the two apart.

| How it showed | Now |
|---|---|
| A finished run failed when its files were looked for. | It waits. After 90 s without a handover it fails by name. |
| A queued reader of `published/` failed at its turn. | It is planned again for 45 s. |
| The repeat of a published key exited with 1. | It exits with 3. |
| Sound runs were `missing`, with the advice to retire them. | A manifest that is refused changes nothing. |
| `retire` hung, and `status` named no problem. | The leader names it, and hands over. |

The same mistake made a refused entry of the logbook a damaged one, which a recovery would have passed over. It is now a failure of the warehouse.
A refused manifest is not, since one archived night would then stop all later ones.

**Tests.** `RefusedWritesTest.aRefusalThatPassesFailsNoRun`, `.leaderThatMayNotRetireARunNamesTheProblemAndHoldsASubmission`, `CustodyOnEachStoreTest.aRecordThatTheStoreRefusesIsNotDamaged`.
