# A replacement inherited `--allow-duplicates`

- **Found by** an independent tester (a model).
- **How it showed.** The correction of a night that had billed a key twice billed it twice again, without the option.
- **Cause.** The replaced run's keys were left out of the comparison.
- **Fix.** All of a replacement's keys are compared with all other standing claims. The loser of two racing corrections was then told of
  claimed keys, so its turn now first asks whether its run is already replaced.
- **Test.** `IndexRulesTest.aDayIsRefusedAtAdmissionAndOnlyAllowDuplicatesWaivesItOnce` and `SeasonsTest`
