# A twin billed its neighbour's night under an unusual key

An independent tester (a model) found it in 0.18.0. North had skipped `south-*`. South's old night, run with North's index as `rerun-south-0`, was billed again.

**Cause.** A skip held for every key that did not match its own pattern.

**Fix.** `--for` names the keys for which a skip holds. We weighed requiring it, but then every stored skip between twins stops a night after the upgrade, and every script that skips must change.
So a skip without it holds between twins only for a key with a word that the index's own nights have and the skipped run lacks. That can only refuse more than before. An index's first night has nothing to be compared with, so only `--for` guards it.

**Cost.** A twin's night under an unusual key needs a skip with `--for`.

**Test.** `NeighboursTest.aTwinsSkipHoldsOnlyForThePipelinesOwnKeys`.
