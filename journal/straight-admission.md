# A straight admission

## The problem

`Admission` had 546 lines and ten `catch` blocks. One path served new submissions and repeats, and asked again and again whether the key had a run by now.
Two `catch` blocks called their own method again, and one found out that a repeat no longer binds from the kind of its cause's cause.
Preparing, queries and projects will all pass through it.

Around it, 31 files received `Services`, which held the planner, and ten packages of the coordinator formed one circle.

## What was chosen

`RequestKind.of` looks only at the key's latest run.

| Kind | The key has | Class |
|---|---|---|
| New | No run, or a failed one | `NewRun` waits out holds, plans, and records. It records an unplanned run if `Awaited` explains why binding failed. |
| Repeated | A run with a plan | `RepeatedRun` plans for that run's time, and compares. It outlasts no hold, since that run goes on without it. |
| Waiting | A run without a plan | `WaitingRun` compares requests and listings. |

All the old retries were one rule: **if the kind has changed while the request was handled, its outcome does not count, and it starts over.** A kind holds its run's id, so
a run that fails and is followed by another is a change too. That is the only loop, and each turn needs a change in the ledger. A cancelled submission does not start over.

The parts are `Preflight` (the warehouse and `--last-seen`), `RequestPlanner` (pins and plans, without a key), `RunPlanner` (makes the ledger's command) and `Intake` (cancellation, and the entry).

`Services` is gone. `Wiring` builds a term's parts and is passed to none. Of the uses of `Services`, 150 were the ledger, 50 the warehouse and 17 the wake-ups, which now belong to
`Majority`, so most classes take one to three things. The circle came apart once `member` (ledger, threads) and `records` (stored plans and input) lay below the rest, and the routes took suppliers of what they use, and not the whole `Leadership`.

## What it costs

A submission that loses a race for its key is planned twice, since its first plan was not made for the winner's time. Before, that plan was compared as it was, and it was planned again only if that failed.
No other path plans or logs more. This was read from the code, and not timed.
The main sources grew by about 390 lines, much of it imports and constructors. `Admission` has 124.

## Options that lost

- **Classify once, without a loop.** Planning takes seconds, and `RivalSubmissionsTest` races equal submissions. The loser would get "other SQL" whenever only one of the two had a plan.
- **Let the latest failed run count in the kind.** Every refusal of a rival makes a new failed run, so n wrong submissions of one key could be planned n² times.
- **A smaller `Services` without the planner.** It ends the circle, but a class's constructor still would not say what it touches.

## Errors' texts

| Was decided by text | Now |
|---|---|
| Whether to advise a new ticket after "Cancelled" | The cause `Ticket.Ended` |
| Whether a repeat no longer binds (by nesting, not text) | The cause `NoLongerBinds` |
| Whether a reader waits for a column | The cause `Unbound`, and the words of the request |

For the column I first meant to give the binder's error a field with the missing name. But DuckDB has many wordings for it (a column, a qualifier, `USING`, `EXCLUDE`, a struct's key, an alias of the same name), so
a typed error would only have been a list of patterns in another module, and each missed one a false refusal. Now a request waits if binding itself has failed, and its SQL or variables name a column that an open run is the first to publish.
That changes two cases, both towards a later refusal: a request that names such a column and has another mistake in its SQL, and any mistake in the SQL of a reader behind a run without a plan, where only mistakes about columns waited before.
A refusal that comes after binding no longer waits because it happens to mention such a column.

Two remain. `Checks.areReportedBy` recognises the checks' report, which leaves DuckDB as the text of `error()`. `RunChecks.lostClaimsOf` looks for a folder's name in the stored outcome of a check, which has no other field.

## A late file

The ledger compares digests, so its refusal of a repeated key could not name a file, and its only advice was `--replaces`, which invoices the whole night again. `Repeats.refuseOtherFiles` now compares paths and sizes with the run's record first,
if the SQL is the same. A pipeline that reads `claimed` is told first that a new key alone bills the rest. `AdmissionTest` follows that advice.
