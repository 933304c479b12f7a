# A move was forgotten with all runs of the series that it had left

- **Found by** an independent tester (a model).
- **How it showed.** After a restore, `DUES` was advanced to 2 and `acme/DUES` to 4. The project billed 5 and 6, and a key without the prefix then drew 3.
- **Cause.** A series without runs was taken to begin where it stands. So it seemed to have been started later, and below the other.
- **Fix.** Where such a series began is unknown if it stands above 0. It does not draw while its twin is further, on whichever side it is, unless one of them is called separate.
- **Cost.** A tenant that comes from an older system at 40, beside an `INV` that began at 1,000, looks the same. It now needs `series separate` once, before its first night.
- **What lost, on paper.** `series start` could call it separate by itself. But a mistyped number that is then advanced would stay separate, and repeat numbers.
- **Tests.** `ProjectRulesTest.ofTwoSeriesWhoseRunsAreAllLostOnlyTheFurtherDraws` and `ProjectLimitsTest.aRestoreLosesNoNumberProjectOrName`.
