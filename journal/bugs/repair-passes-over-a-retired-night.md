# A repair lost the moves of a retired night

An independent tester (a model) found it in 0.18.0. Nights 1 and 2 were retired, and 1 was corrected. The advice named 3 and 4, and the balance came to 450.00 for 550.00.

**Cause.** A retired run was never named as stale, and nothing saw that a replacement is shown fewer nights than its predecessor.

**Fix.** Replacements wait for stale retired runs too, so the advice names them. A replacement is also refused if the last night that its filter passes is retired. Refusing it for any retired night would have stopped every correction after the first retention.

**Cost.** One pass over the runs for each replacement of a carried table. A table without such a filter has only the first guard.

**Test.** `CarriedBalanceTest.noRepairPassesOverARetiredNight`.
