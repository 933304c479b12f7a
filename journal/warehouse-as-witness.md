# A majority goes on by itself, with the warehouse as its witness

With one of three coordinators gone and a second restarted, the cluster stopped until someone ran `recover`. That failed the open run and revoked every
token. An independent tester (a model) lost a run at 80% that way. [The restart gate](restart-gate.md) has the reason: the restarted disk may be old, the one that
stayed up may lag, and then only the missing one has an entry that a client was told of.

## What the witness holds

| Option | Verdict |
|---|---|
| Copy each admission, failure, cancellation, token and project into the logbook | Not built. Every kind of record needs its own copy and its own way back into the ledger, plans are megabytes, and each later kind can be forgotten. |
| An entry of the logbook with the log's position, before each confirmation | Not built. It was the plan. But entries are written one after another, at four requests each, so admissions would queue with publications. The logbook is kept for good and read whole at a recovery, and `token create` would need the store. |
| A name beside the logbook with that position, and only while a member lags | Chosen. |

The witness need not be able to restore anything. It only has to show whether the running members lack something, and then they stop as before. So a position is enough,
and it covers every kind of command, also those that come later.

An entry that **all** members have needs no witness: every majority has a disk that is not old. So a healthy cluster waits for its slowest follower, and asks nothing
of the store. That kept every behaviour during a store's outage, which was the main worry. The leader still writes a watermark at the start of its term, since
"none" must mean "unknown" after an upgrade, and one a minute while it works, which catches most restores of more disks than the promise allows for.

## The fence

The first design had heirs write a fence and then read the watermarks, and the leader write a watermark and then look for a fence. A fence whose heirs then find
a doubt stays for good, though, and stops a ledger that is sound. The gates are the better fence. The leader writes, and then hears from a majority. The heirs close
their gates, and then read. One of the two must notice the other. The conditional write is left with one job: no two rescues get the same era.

Watermarks can then be deleted, which entries behind a conditional write cannot. A leader sweeps after every 32.

## Eras

An old disk has forgotten its votes too, so the new leader could get the old leader's term, and Raft would take two different logs for equal. The forced recovery
prevents that with a list of absentees in memory and a new ledger id, which comes only with the first commit. A restart between the two loses both. That is bearable
when an operator has made sure that the missing member is stopped, and not otherwise.

So a rescue moves its heirs to the next multiple of 100,000 terms, on disk, before they vote, and the gate refuses messages from another such range. It needs no new file, the ids of attempts
stay unique, and workers follow the new leader by the rule that they have. The ledger keeps its id, so the logbook needs no takeover.

A pact names each heir's *life*, a number that is drawn at each start behind the gate. A member that has opened its gate or restarted since it showed its log cannot enter.
There are exactly as many heirs as make a majority, so that the highest log must win.

## What an old leader can still do

It lives on with entries that the others have dropped. Each thing that it does outside the ledger now waits until its view is safe:

| Act | Harm without the wait |
|---|---|
| A commit's entry in the logbook, a series' start, a void | It publishes a run that the new leader has cancelled. |
| The record of a failure or a revocation | The new leader finds itself behind its warehouse, and asks for a person. |
| Deleting the files of a run that failed, or that it does not know | On S3 those are the published files of a run that went on. "A stale view is safe to act on" had stopped being true. |
| Deleting a retired run | A run goes that the ledger still shows. |
| The answer to any POST but `explain` and the repairs of coordinators | The client is told of something that is lost. |

Workers act on entries that are not safe. So each execution goes on at the era's million, and its blocks on the workers are not used. Keeping the number was weighed: every
start, round and revision would have to be safe before a worker hears of it, and then runs stand still whenever a coordinator and the store are away together. Keeping it only for plans without
a choice fails on a lost revision, whose number would be used twice. A mutant that keeps the numbers publishes wrong rows in the simulator. Stored work has no execution number in its name, and so serves.

A replacement is the one change after which a majority of the new members need not meet a majority of the old. So it first writes a watermark that forbids a rescue, and
needs the store for that. The next watermark lifts it.

## Is a watermark as good as an entry of the logbook?

The plan was to put whatever is confirmed behind the logbook's conditional write. So a second reading (by a model) followed every answer that a client can get, and asked what a rescue could take from it.

The two differ in what stops an old leader. An entry stops it by taking its place in the logbook. A watermark stops nobody, and the round that follows it does: heirs stand behind their gates before they list, so a leader that still hears
from a majority has written before that listing. This needs a listing that shows every name whose write has returned. The logbook's survey needs the same. A sweep deletes only names below one that was written before it, so a listing beside it
still sees that one. What the logbook would add is the content of a lost command, and with it a way on where the heirs now stop. That is availability, and not safety.

The argument held, but three answers did not wait for it:

| Hole | How it could be met | Mended by |
|---|---|---|
| A POST was secured by whichever term led when its work had ended. | Its command is applied, and it then waits for the store. Meanwhile the others go on without that command, and this member is filled afresh and leads again. All that it has is safe, so it confirms. | `Majority.securely` refuses if the era has changed meanwhile. The client repeats. |
| The lists of tokens, projects and indexes showed what was not safe. | `token revoke` exits with 3, `token list` says revoked, and a rescue brings the token back. | Those lists wait as a POST does. |
| The end of a trial or a query has no record in the warehouse, and was told at once. | Its client reads the output, while the trial runs again. | That answer waits too. |

All three were found by reading, and none was provoked on real processes. `CustodyTest` has the first. `status` still shows what is not safe, so that it answers while a coordinator and the store are both away.

One suspicion was wrong. A leader takes an unknown run for failed if its number is not beyond its own log, and after a rescue numbers are used again. But only decisions that change the ledger have numbers, so such a leader has one that is not safe, and
deletes nothing. The simulator had never used a number twice, and does now.

## Evidence

All figures are measured. `RescueSimulationTest` runs the real `RestartRule`, `Rescue` and `Safekeeping` over a model of Raft, with three or five members. For four minutes it kills, pauses and cuts them off,
rolls back or wipes a minority, and delays or fails the store. It aims at a leader that commits with a bare majority and lives on, and at the moments of a pact. No leader may answer without
a confirmed entry, no term may have two leaders, and no member may keep an entry that was dropped. Then a minority goes for good, another restarts, and a command must be confirmed within a minute.

| Of 20,000 seeds | |
|---|---|
| Broke a promise | 0 |
| Had a rescue during the storm | 16,773 |
| Dropped an entry that an old leader had applied | 1,200 |
| Refused to go on for an old disk | 2,730 |
| Ended waiting for an operator, with an old disk beside members that had missed an era | 424 |
| Ended so without an old disk | 3 |

The last three were my wrong guess that rescues always converge. After two rescues in a row are cut short, a member's term no longer shows that it was an heir of the first.
It could give up its log and still vote. That is more rules for one storm in 7,000, so they stop, and the test allows exactly that case.

`RescuedNightsTest` runs whole nights on the real ledger, commit and scheduler, and drops entries that are not yet safe while their leader still reaches the workers and the warehouse.

It passed 1,500 seeds before it was made to fail runs too, and runs 150 in each build.

Mutants were made by hand, one line each, and run on up to 10,000 seeds of the first simulator or 600 of the second.

| Mutant | Caught by |
|---|---|
| No comparison with the watermarks; only of terms; only of indexes | A leader answers without a confirmed entry |
| No round after the watermark's write; safe without all members; any watermark will do; a sweep deletes the latest | The same |
| A pact for any life; more heirs than a majority; an heir of another era; an era without its claim; an old log is kept under the new leader | A member has applied an entry that its leader lacks |
| Heirs that have not gone behind their gates; mixed eras without the witness | The majority does not go on |
| A commit is entered before it is safe | The logbook has a commit that the ledger has lost |
| Executions keep their numbers; or only take their next turn | Wrong rows; an execution with two plans |
| An empty disk is an heir | Not caught. It is then the one bad disk that the promise allows, so the watermark suffices. `RescueDoubtsTest` pins the refusal. |
| A failure is recorded before it is safe | A failure that was recorded is lost (seed 41, since each night fails a run) |
| Files are deleted before the failure is safe | `CustodyTest`, on the real `Housekeeping`. The simulator has a model of that class, in which the mutant survives 150 seeds. A run there that misses its files starts again. |

Neither simulator has a replacement of members, a second ledger or the forced recovery. `RescueDoubtsTest` has their doubts, and `RescueTest` runs four cases on Ratis.

On real processes, a night of 53 tasks ran on four workers with its warehouse on MinIO. At 89% one coordinator was killed for good, and a second was restarted. Each figure is one run, on four cores
of a machine with a load of about 150, and every row was compared with DuckDB's.

| Gone | Status answers after | Published after, for a calm 78 s | Processor time redone |
|---|---|---|---|
| A follower | 33.5 s | 108 s | 7% |
| The leader | 33.9 s | 112 s | 7% |

The little that is redone is the checkpoints' doing. `UnattendedRecoveryTest` does the same with a leader that is only paused, and checks tokens and the clients' record. What the wait for safety costs a small run was not timed alone. By count it is no request
while all members keep up, and otherwise one read, one write and one round before the admission's answer, and again before the commit's entry.

## The rules in 0.17.0

A majority cannot tell by itself that it has all that a missing member knew, so the warehouse is its witness. The leader confirms a change, or acts on it in the
warehouse, only once it is *safe*: every member has it, or the warehouse has a *watermark* that says how far the log has come. That covers admissions, failures,
cancellations, commits, tokens, projects and every other command. While all members keep up, this asks nothing of the warehouse. While one is away, it costs one small write, which all
waiting commands share. If the warehouse is away too, such commands act, but exit with 3. The lists of tokens, projects and indexes wait in the same way, so they can settle such an outcome.

After 15 s in which a majority runs and cannot elect a leader, it compares its highest log with the last watermark. If the log reaches it, they claim a new *era*
of the ledger by a conditional write, and go on. That takes 20 to 40 s in all.

- Nothing that was confirmed is lost. Tokens keep working, and run ids stay.
- Open runs go on under a new execution number, from their stored work. Their other tasks run again.
- A command whose outcome was unknown may be lost, and so may a run that only `status` has shown. Its client repeats it.
- A member that missed this is not heard, even if it still takes itself for the leader. It moves its log to `superseded-*` and is filled afresh.

They stop, and `status` asks for the missing member or for `recover`, in each of these cases:

- The warehouse shows that their logs lack entries, or has no watermark yet, as just after an upgrade.
- Fewer than a majority have a whole log, or they hold different ledgers or eras.
- Another ledger has used the warehouse, or a coordinator was being replaced.
- The warehouse cannot be read or written. They try again every few seconds.
