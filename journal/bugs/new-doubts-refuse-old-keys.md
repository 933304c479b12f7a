# After the upgrade, new doubts about input refused the repeat of a published key

**Found by** a reviewer (a model). No release had it.

**How it showed.** 0.14.0 published a night that compared `t` and `f` with `'true'`, and one that added 1 to a column without a type. After the upgrade, both repeats exited with 3 for ever.

**Cause.** A repeat is bound to learn its files, and met the checks of a new night. The second was also lent the oldest folder's VARCHAR, with which it no longer bound.

**Fix.** `Catalog.check` refuses no run that exists for what its columns may mean. If such a run does not bind with lent types, `FolderPruning` binds it without them.
The repeat's SQL and files are compared as before, so nothing new can be published this way.

**Cost.** One more binding for such a repeat.

**Tests.** `FolderPruningTest.aDoubtDoesNotRefuseARunThatExists` and `aRunThatWasLentNoTypeIsRepeatedAndPlannedAgainWithoutOne`.
