# A correction after the move into a project repeated invoice numbers

**Found by** an independent tester (a model).

**How it showed.** `series start acme/INV 2` continued a series in a project, which sent out 3 and 4. The correction of an older night can run only outside
the project, and drew 3 and 4 from the series that was left behind.

**Cause.** The manual called the two one series, and the ledger had two that knew nothing of each other.

**Fix.** Of [two series that continue each other](../continued-series.md), only the one that is further may draw. The refusal prints the `series advance` that hands it over.

**Cost.** A correction of an older night takes two commands, one before it and one before the project's next night. A tenant that came from an older system
with a series of the same name needs `series separate` once.

**Test.** `ProjectRulesTest`, `BackupStoriesTest` and `RememberedNumbersTest`.
