# The correction of a key with two dates stood in two months

- **Found by** an independent tester (a model).
- **How it showed.** `2027-02-01-run-2027-02-02` replaced `2027-01-31-run-2027-02-01`. Keys such as `202701310200` were not compared at all.
- **Cause.** The fix for other prefixes compared the months as a set, and knew no time without a separator.
- **Fix.** The months are compared in their order, and a date may be followed by a time.
- **Test.** `IndexRulesTest.aCorrectionStaysInItsMonthHoweverItsKeyIsSpelt`
