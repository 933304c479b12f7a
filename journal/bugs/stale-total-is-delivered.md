# A stale total was delivered without a word

- **Found by** an independent tester (a model).
- **How it showed.** A night was corrected, and the month's total that had been computed from it was still handed on.
- **Cause.** The client had its own list of unfit runs, which lacked this state.
- **Fix.** The cluster's answer has the stale tables, by the rule for readers. `deliver` refuses those that are chosen, unless it has `--allow-stale`.
- **Test.** `DeliveredChainsTest.aStaleTableGoesOnlyIfThatIsAllowed`.
