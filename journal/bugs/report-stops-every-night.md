# A report under the night's table name stopped every next night

- **Found by** an independent tester (a model).
- **How it showed.** A skip held for one night only.
- **Cause.** The report looked like the pipeline without its index.
- **Fix.** A run that reads only `published/` is no night of a pipeline that reads none.
- **Test.** `AdoptedNightsTest.aReportOfTheNightsUnderTheirTablesNameStopsNoNight`
