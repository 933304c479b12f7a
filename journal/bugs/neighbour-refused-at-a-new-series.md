# Two pipelines that shared the month's series were refused at each new month

- **Found by** an independent tester (a model).
- **How it showed.** Both had skipped each other. Only an unreleased version did this.
- **Cause.** Sharing the new series counted as coming closer to the neighbour.
- **Fix.** It does not if the pipeline's last run shared a series with that kind of run too.
- **Test.** `IndexRulesTest.neighboursBeginEachMonthsSeriesTogether`
