# The correction of the latest night needed `--drop-keys` after an adoption

- **Found by** an independent tester (a model).
- **How it showed.** The refusal said that the later run `adopt-…` may have left the keys out.
- **Cause.** A rebuild reads `claimed`, as a later night does, but bills nothing.
- **Fix.** The leader's own runs do not count as later ones.
- **Test.** `IndexRulesTest.anAdoptionIsNoLaterNight`
