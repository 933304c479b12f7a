# A coordinator that had missed a recovery joined with its old ledger

**Found by** an independent tester (a model), in two forms.

**How it showed.** After a recovery one more folder was lost, and the member that had missed the recovery was started. Either all three were up and that one
kept another ledger for good, so that published nights vanished from `status` whenever it led, or no leader was ever elected.

**Cause.** A log counted as superseded only if a majority reported one other id. With one member of each ledger and an empty third, both joined, and Raft took their logs for one.

**Fix.** A member reports all ids that its ledger has had. One whose id is in another's past is superseded, whatever the count. Two ledgers of which
neither follows from the other, as after a recovery from empty folders, never join: they wait for `recover`, which keeps one and catches it up from the warehouse.

**Cost.** Coordinators of 0.6.0 and of this release refuse each other. A superseded and an empty folder are two lost ones, so three members then need `recover`.

**Test.** `RestartTest.memberThatMissedARecoveryNeverJoinsWithItsOwnLedger`.
