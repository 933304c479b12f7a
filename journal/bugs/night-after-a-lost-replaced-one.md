# The night after a lost and replaced one could not be rebuilt

- **Found by** an independent tester (a model).
- **How it showed.** The error advised adopting the replaced night, and that command answered "No standing run".
- **Cause.** The later night had seen the replaced one's claims, but only standing runs could get theirs back.
- **Fix.** A replaced run that declared an index can be adopted by its exact key. Its claims stay released.
- **Test.** `RebuiltClaimsTest.soDoTheManualsNightsAndCreditsAroundACorrection`
