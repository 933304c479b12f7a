# One date overruled `timestampformat`

**Found by** an independent tester (a model), as a lead.

**How it showed.** With only `timestampformat = '%d/%m/%Y %H:%M'`, one `01/13/2027` in a DATE column turned 4 January into 1 April.

**Cause.** The other type's format ruled out dates with dots and the year first, but not the order that a file's values show.

**Fix.** No order that contradicts either format is read, and a date that shows one fails the run, even with `store_rejects`.

**Test.** `CsvDoubtsTest.oneDateInAnotherOrderDoesNotOverruleTheOtherTypesFormat`.
