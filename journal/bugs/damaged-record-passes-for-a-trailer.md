# A damaged record vanished in a filter

**Found by** an independent tester (a model).

**How it showed.** A record with swapped fields failed the filter on its status, and was dropped without an error because its unit was `trailer`.

**Cause.** A label or a gap anywhere in a dropped line excused it from the check of declared types.

**Fix.** `Additions` counts a label or gap only if the passing records do not have it in that column. Between records, a label also needs a gap.

**Test.** `CsvDoubtsTest.whatTheRecordsHaveTooExcusesNoDamagedOne` and `betweenRecordsALabelNeedsAGapToo`.
