# A pipeline that switched to its neighbour's index billed its old nights again

- **Found by** an independent tester (a model).
- **How it showed.** South took the name of North's index. Its own nights had no claims there, and nothing refused it.
- **Cause.** North had skipped or passed South's nights, and that held for whoever declared the index.
- **Fix.** A skip records the pipeline for which it was given. It does not hold for one that is more like the skipped run. Two pipelines
  with equal tables and series cannot be told apart; see [the scope of a skip](../scope-of-a-skip.md).
- **Test.** `AdoptedNightsTest.aRegionThatSwitches...` and `IndexRulesTest.aRegionThatSwitches...`
