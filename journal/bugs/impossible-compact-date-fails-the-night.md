# An impossible date without dashes failed a night with `store_rejects`

**Found by** an independent tester (a model), in [the fix for other spellings](other-spellings-became-rejects.md). No release had it.

**How it showed.** `20270230`, or a stray `123456` or `10115`, failed the run for want of `dateformat`. 0.14.0 made rejects of them.

**Cause.** Any five or more digits counted as a possible date.

**Fix.** Six or eight digits must spell a real day, and five must count the days to a year after 1953, as spreadsheets do. Another tester (a model) found that the clock in `20270230 10:11:12` was then read as a day, so one that stands apart among numbers is left out.

**Cost.** None.

**Test.** `CsvDoubtsTest.whatNoOptionWouldReadStaysAReject`.
