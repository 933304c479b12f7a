# `diff` called the invoices of another year equal

An independent tester (a model) found it. A correction with `--time-zone Europe/Berlin` changed every reference from 2026 to 2027, and `diff` exited with 0.

**Cause.** A column that follows from a drawn number is left out if both runs compute it by the same formula. The formula's digest lacked the zone.

**Fix.** The digest has the zone if any part of the formula has a type with a zone.

**Cost.** Such a column is compared between a run of an earlier release and a newer one, and so differs by its numbers. `--ignore` leaves it out.

**Test.** `DifferencesTest.aReferenceThatTheTimeZoneChangesIsCompared`.
