# One waiting adoption held up other pipelines

- **Found by** an independent tester (a model).
- **How it showed.** An unrelated run of two rows missed its deadline.
- **Cause.** Admission held one monitor for the whole life of a run that built claims.
- **Fix.** Admission builds no claims, and the monitor is deleted.
- **Test.** `AdoptedNightsTest.aRefusedTryLeavesNothingBehind` shows that admission adopts nothing. Only the tester's script has two
  adoptions side by side.
