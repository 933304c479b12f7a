# A backfill holds tonight's run, even on another series

Superseded by [priorities](priorities.md).

Known since the queue was built, and left open. It costs time and never a wrong answer.

A series' name can come from the data, as in `next_number(depot, ...)`, so the ledger learns a run's series only at its commit.
Letting runs pass would need the names from the plan where they are constants, and the guard against a second bill
would no longer find every earlier numbering run ended when it judges. That is a feature, with a risk to billing.

Meanwhile cancel the backfill, or cut it into short runs. `reckon_run_late` warns of the night that waits.
`EarlierRunsTest.aBackfillLetsANightOfAnotherSeriesPass` shows it.
