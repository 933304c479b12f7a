# A pipeline that joined another's index billed its old nights again

- **Found by** an independent tester (a model).
- **How it showed.** It took one common table name, and no command had named those nights.
- **Cause.** The first version of the named adoption excused a run once any look-alike had declared the index after it.
- **Fix.** The declaring run must have shared as much with the run as the pipeline does. Our first try
  counted tables and series, and the tester showed that indexes count too.
- **Test.** `IndexRulesTest.aPipelineThatJoinsAnothersIndexNeedsItsOwnOldNights`
