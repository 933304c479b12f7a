# A correction that 0.15.0 had left committed made nothing stale

- **Found by** an independent tester (a model).
- **How it showed.** A day's correction from 100 to 450 committed, and the cluster was upgraded before it was published. The month was then paid as 100, with exit 0.
- **Cause.** A correction without a record of what it read counts as one that an operator has followed up by hand. Nobody can have done that for one which was not yet published.
- **Fix.** The ledger gives such a correction that record as it notes its publication.
- **What remains.** Its manifest was settled at its commit, and looks like any old one. A ledger that is rebuilt from the warehouse before the readers are repaired forgets that they are stale.
  To count all old corrections would [refuse the first night after most upgrades](../stale-tables.md#nights-of-earlier-releases), and a mark in the logbook would take a new format.
- **Test.** `CorrectionLimitsTest.aCorrectionThatAnEarlierReleaseLeftCommittedMakesItsReadersStale`, whose last step is expected to fail.
