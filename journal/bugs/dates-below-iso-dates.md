# Valid dates below ISO dates became rejects

**Found by** an independent tester (a model), as a lead.

**How it showed.** Below 20 dates like `2027-01-04`, `13/01/2027` was left out under `store_rejects`.

**Cause.** The search for the order of day and month gave a column up after twelve other texts.

**Fix.** It looks at all of the file's start, as the manual says. That costs one match of a pattern for each field of 32 KiB.

**Test.** `CsvDoubtsTest.datesShowTheirOrderBelowManyOfAnotherSpelling`.
