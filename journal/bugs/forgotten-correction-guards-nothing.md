# A correction billed again what the forgotten correction of an earlier night had

An independent tester (a model) found it while checking 0.19.0, and 0.18.0 has it too. Tuesday left out an id that Monday had billed. Monday was corrected, and that correction's claims were forgotten. Tuesday's correction then billed the id again with exit 0.

**Cause.** The guard looked only at forgotten runs that were published before Tuesday. Monday's correction came after it.

**Fix.** A forgotten correction also counts if the first run of its line came before the night.

**Cost.** Such a correction needs `--again`, as it does where Monday was never corrected.

**Test.** `ForgottenClaimsTest.theForgottenCorrectionOfAnEarlierNightCountsToo`.
