# A night built on the replaced night that it named

An independent tester (a model) found it in 0.18.0. Tuesday read Monday's balance by Monday's key after Monday was corrected, and published 200.00 for 101.00. The repairs that a refusal advised did the same, and Thursday had 400.00 for 301.00 with nothing stale.

**Cause.** Any exact key of a run that was replaced before was taken for a credit note's, and the advice said to repeat the variables.

**Fix.** Such a run is refused unless it has `--read-replaced`. The advice names each key that a repair must read in place of the old one. Letting the key follow the replacement was rejected, since every existing credit note would then have credited the new invoices.

**Cost.** Credit notes need the option.

**Test.** `StaleTablesTest.replacedRunIsReadByItsKeyOnlyOnPurpose` and `readerOfTheLastLinkIsToldTheWholeChain`, and `CarriedBalanceTest.anExactKeyReadsAReplacedRunOnlyIfThatIsAskedFor`.
