# A median failed for memory when the sample missed its rows

- **Found by** a developer (a model), who ran six pipelines over files in time order to see which the sample could fail.
- **How it showed.** A filter dropped just the rows that the sample reads, and a median of the other 11 million failed on workers of 2g. Joins, groups and windows over the same rows only took longer.
- **Cause.** Quantiles are found by rank only if their group is expected to be large.
- **Fix.** For that choice, a filter that passes under a thousandth of the sample counts as passing all rows. The answer is the same either way.
- **Cost.** A median of a few rows out of many takes the longer plan.
- **Test.** `LargeGroupsTest.aQuantileOfRowsThatTheSampleMissedIsRanked`

The estimate itself is still wrong, as `EstimatesTest` shows.
