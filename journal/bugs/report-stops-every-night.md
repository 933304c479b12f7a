# A report under the night's table name stopped every next night

- **Found by** an independent tester (a model).
- **How it showed.** A skip held for one night only.
- **Cause.** The report looked like the pipeline without its index.
- **Fix.** A run that reads only `published/` is no night of a pipeline that reads none. That guess [billed rows twice](new-index-passes-over-staged-nights.md), and 0.19.0 took it back: one skip of the reports' pattern covers the later ones.
- **Test.** `AdoptedNightsTest.aReportOfTheNightsUnderTheirTablesNameTakesOneSkip`
