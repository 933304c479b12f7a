# An adoption passed over a renamed total

- **Found by** an independent tester (a model).
- **How it showed.** The same edit dropped a filter, so the night claimed rows that no night then billed.
- **Cause.** The new comparison left out, in silence, what the pipeline no longer had.
- **Fix.** A published table or column without a counterpart needs `--unverified`.
- **Test.** `AdoptedNightsTest.aNightWithTheTimeOfItsIssueIsRebuiltButNotWithARenamedTotal`
