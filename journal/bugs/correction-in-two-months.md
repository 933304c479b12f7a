# A correction under another prefix stood in two months

- **Found by** an independent tester (a model).
- **How it showed.** `fix-2027-02-01` replaced `night-2027-01-31`, and both months' statements counted it.
- **Cause.** Months were compared only if the text before them was equal.
- **Fix.** Every month that a key spells in digits is compared, wherever it stands. Finding a replacement only under its line's first key
  was rejected, since the correction of a mistyped key would then vanish from its month.
- **Test.** `IndexRulesTest.aCorrectionStaysInItsMonthHoweverItsKeyIsSpelt`
