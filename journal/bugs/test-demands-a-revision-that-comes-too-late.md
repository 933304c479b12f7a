# A test demanded a revision that could come too late

- **Found by** a whole run of the tests for 0.14.0.
- **How it showed.** `RevisedRunsTest` killed a leader that had just found a better plan. The run had the right rows, but only one round.
- **Cause.** The test was wrong. A plan that is not in the ledger dies with its leader. The next leader searches again, but the old plan goes on meanwhile, and had only seconds of work left.
  A run that ends first needs no revision, and none is promised. The kill at the run's start had the same race.
- **What failed.** 9e2602ef let one case end in one round. That no longer showed that a new leader revises, and left the other case as it was.
- **Fix.** The killed runs read from a store behind a proxy. It holds one of the 30 files until the victim is killed and a leader has started the revised plan, so the old plan cannot end.
  For the kill at the start it holds all files. All six cases need a second round again.
- **Test.** `RevisedRunsTest.aRevisionSurvivesKills`. It passed twenty times in a row on two cores.
  In a build that delays each revision by 0.2 s, and a later leader's search by 8 s, the old scene had one round after both kills of the leader, and the new test passed.
- **What is left.** The run without a kill is not held. It relies on a search of about 0.1 s ending before the old plan does.
- **Wrong guess.** We took a slow election for the cause. With the other coordinators paused for 4 s, all four runs were still revised.
- **Cost.** The kills need MinIO, and a cluster of their own.
