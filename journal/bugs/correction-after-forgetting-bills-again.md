# A correction after `index forget` billed what its night had left out

Two independent testers (models) found it. Monday billed 1 and 2, and Tuesday had 2 and 3. Once Monday was forgotten, a correction of Tuesday billed 2 again, with exit 0.

**Cause.** A correction reads an old input, which brings back keys that no sender would. Only the standing claims were asked.

**Fix.** `ForgottenClaims` refuses such a correction at its commit unless it has `--again`. A refusal for any forgotten run would have met every correction under nightly retention. So it compares the ends of the correction's keys with those that the forgotten run's record still has, and rising ids pass.

**Cost.** With random ids, every correction of a night that came after a forgotten one needs `--again`, and learns that only at its end. Amendments have no time, so that holds even if the claims were forgotten before the night ran.

**Test.** `ForgottenClaimsTest`.
