# A rebuilt night counted its numbers from 1

- **Found by** an independent tester (a model).
- **How it showed.** Every fourth invoice won a voucher. After a restore, the rebuild claimed another customer, and the winner won again. With its tables still there, such a night could not be adopted at all.
- **Cause.** `AdoptionSql.asItRan` put `n` in the place of `next_number(series, n)`, since no key may come from a number. But a number may choose the rows.
- **Fix.** It adds where each series stood before that run, which the ledger has.
- **Test.** `IndexUpkeepTest.aNightIsRebuiltWithTheNumbersThatItDrew`
