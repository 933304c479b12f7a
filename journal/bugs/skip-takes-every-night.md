# `--skip` for one lost night skipped all nights

- **Found by** an independent tester (a model).
- **How it showed.** The changelog's command for a retired night also skipped two that could have been adopted, and their shipments were
  billed again.
- **Cause.** Without names, the command meant every run that lacked claims.
- **Fix.** `--skip` and `--from` need `--run`, and touch only what it names.
- **Test.** `AdoptedNightsTest.aSkipNeedsNamesAndTouchesNoOtherRun`
