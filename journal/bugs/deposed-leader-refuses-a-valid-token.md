# A deposed leader answered 401 to a valid token

**Found by** a review of release 0.12.0 (by a model).

**How it showed.** A leader woke from a pause, and did not know a token that its successor had made.

**Cause.** To keep strangers from filling the log, an unknown token was refused without asking the majority.

**Fix.** All such requests of 50 ms share one round of the log. So strangers cause at most 20 empty entries a second.

**Test.** `DeposedLeadersTokensTest`.
