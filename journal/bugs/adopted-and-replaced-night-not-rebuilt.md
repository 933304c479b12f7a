# The lost claims of an adopted night could not be built again once it was replaced

- **Found by** an independent tester (a model).
- **How it showed.** After a restore, Tuesday's rebuild advised adopting Monday, and that answered "No standing run". Every later night failed.
- **Cause.** A replaced run could be named only if it had declared the index itself.
- **Fix.** It can be named if it ever had claims in the index.
- **Test.** `IndexUpkeepTest.anAdoptedNightThatWasReplacedIsBuiltAgain`
