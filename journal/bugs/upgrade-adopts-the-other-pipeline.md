# An upgrade of two pipelines with one series adopted the wrong nights

- **Found by** an independent tester (a model).
- **How it showed.** One's old night was billed again, and the other's new night was refused.
- **Cause.** Every run of the series without an index counted as an earlier form of whichever pipeline came first.
- **Fix.** The operator names each pipeline's nights by a pattern, and the changelog's steps say so.
- **Test.** `AdoptedNightsTest.twoPipelinesOfOneSeriesEachAdoptTheirOwn`
