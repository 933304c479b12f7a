# A late night made no roll-up stale

- **Found by** an independent tester (a model), and left open in 0.19.0.
- **How it showed.** Nights 1 and 3 were summed up. Night 2 came, and the sum lacked it without a word.
- **Cause.** Only the nights of one carried table had an order. To any other reader a late night looked like a further one, which must not outdate yesterday's report.
- **Fix.** [A night that was already behind when the roll-up started](../stale-by-one-rule.md#roll-ups) outdates it, unless the roll-up's path or filter rules that night out.
- **Cost.** Once a cluster has a roll-up, the leader looks at every key after each commit. Once it has a late night too, it judges all runs, as it does after a correction.
- **Tests.** `CarriedBalanceTest.aLateNightOutdatesARollUp`, and three cases of `StaleTablesTest`. The reports of `RecomputedTablesTest` now owe their late nights, but it passes without the fix too.
