# A roll-up that listed a stray correction kept it after the next one

- **Found by** an independent tester (a model).
- **How it showed.** The total had the replaced amounts. Only an unreleased version did this.
- **Cause.** The refusal advises an exact key, and that reads a run even when it is replaced.
- **Fix.** A reader that lists such a key beside its wildcard is refused, and told the new key.
- **Test.** `ReplacingTest.aCorrectionStandsInOneMonthThoughItsKeysSpellThemInWords`
