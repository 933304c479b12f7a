# A timestamp became a reject if its clock hid its day

**Found by** an independent tester (a model), in [the fix for other spellings](other-spellings-became-rejects.md). 0.14.0 has it too.

**How it showed.** With `store_rejects`, a row with SAS's `04JAN27:10:15:00` was left out and the night was published. So was `10:15:00.123 04/01/2027`.

**Cause.** `OtherSpellings` first cut out what looked like a clock, and wanted the day at the start of the rest. It took `27:10:15` for an impossible clock.

**Fix.** One rule: a value may be a date if a real day can be read anywhere in it. A clock is judged only in Reckon's own spellings, where its place is known.

| Option | Verdict |
|---|---|
| Teach the clock's pattern about month names and fractions | It leaves `2027:01:04 23:59:59`, `23.59.59 04.01.2027` and `23h59 le 4 janvier 2027`. |
| Fail on all that is not in Reckon's own spelling | Typos such as `20277-01-04` and `32/13/27` would stop the night. |

**Cost.** A bad value that happens to hold a day, such as `INV270104`, or `30-Feb-2027` since no month's name is read, fails the run until the format is given.

**Test.** `CsvDoubtsTest.onlyAFormatMakesARejectOfADateInAnotherSpelling`, and for the other direction `whatNoOptionWouldReadStaysAReject`.
