# The rebuilt claims of a random sample were other keys

- **Found by** an independent tester (a model).
- **How it showed.** After a restore, `index adopt --input` of `ORDER BY random() LIMIT` exited with 0, and the night's rows were billed again.
- **Cause.** The run's very request was taken as proof, and the count of keys was equal.
- **Fix.** An input is refused as the source of keys if a random value picks the indexed rows.
- **Test.** `IndexUpkeepTest.aRandomSampleIsNotDrawnAgain`
