# The restart gate

Raft assumes that a disk never forgets. Operators restore backups and wipe folders, and in the library measurements made
before the project began, a member with an old disk voted at once and an acknowledged entry was lost. Here that entry
could be a range of invoice numbers. A member cannot tell that its disk is old, so every start is treated as if it were.

## The rule

A member joins once an entry has been committed without it. Every majority then contains another member that knows every
entry and term that it may have forgotten. Waiting only for its log to catch up would not do: the leader that fills it
could be a deposed one, whose term it no longer knows to be stale.

With no majority running, nobody can commit that entry. Then all members report their logs, and only as many join as make
a majority, highest first. An election needs all of their votes, so the highest log wins, and that log has every
acknowledged entry if at most a minority of disks is old. If a member is missing, or a majority of folders is empty, the
rest say so and wait for `recover`.

The price is availability. With one of three coordinators down, restarting a second stops the ledger until the first
returns or an operator decides. Plain Raft would go on, and would be right unless the disk is old.

## How to hold a member back

| Option | Verdict |
|---|---|
| Do not start Ratis until the gate opens (the first design) | Not built. It needs a second server on the same port, our own reader of Ratis's log, and Ratis's start-up after the wait. |
| Start it, and pause its elections through its API | Not built. The call needs a running server, so an election can come first. |
| Start it behind a partition of our own | Chosen. An interceptor refuses Raft's calls, a wrapper withholds its requests for votes, and one call of ours passes on the same port. |

## What the library did to us

- A leader never resends what a follower has acknowledged, so a rolled-back follower starves. The first design handed the
  leadership over, which would disturb a running night. Resetting the leader's record of that follower is enough.
- Recovery from two empty disks hung in its first test. Ratis 3.3.0 discounts votes from empty logs, so the survivor could
  never win. We strip that field from the votes of members that have passed the gate.
- A member that missed a forced recovery may have applied entries that the others then overwrote. So such a recovery gives
  the ledger a new id, and a member with another id sets its log aside.

## Evidence

`RestartRuleTest` checks the rule on 10,000 random mixes of restarted, old and empty members. `RestartTest` runs the cases
on Ratis. On real processes, a writer ran while we repeatedly killed between one and all members with SIGKILL, wiped or
rolled back a minority, and started them in random order:

| Members | Rounds | Wiped | Rolled back | Acknowledged entries | Lost | Slowest return of all members |
|---|---|---|---|---|---|---|
| 3 | 44 | 10 | 34 | 5,236 | 0 | 9.8 s |
| 5 | 18 | 8 | 25 | 1,740 | 0 | 10.8 s |

The return includes starting JVMs on a busy machine. No round needed an operator.

## The gate and the elections, as of 0.11.0

A coordinator cannot tell that its disk is old. So after every start it neither votes nor acknowledges entries until one
of these holds:

1. The leader has committed a new entry without it.
2. There is no majority, every member has reported its log, and this one is among the highest needed to make a majority.

No acknowledged entry is lost as long as at most a minority of disks is old or empty at one time. A coordinator counts as
ready once it has also applied the leader's log. Until then `reckon status` says what it waits for.

Links between coordinators always use mutual TLS. Only a coordinator's certificate is accepted; host names are
not checked.

A follower stands for election after 250 to 400 ms of silence. The upper figure doubles, up to 3.2 s, with each sign of
overload within 30 s but the first: a new term, or a stall of 150 ms in the coordinator's own process. So a starved
cluster keeps its leader, and a second failover within 30 s is still quick, but a third takes up to twice as long. For
distant coordinators, raise the lower figure on all of them with `RECKON_JAVA_OPTIONS=-Dreckon.electionTimeoutMillis=600`;
the others follow in proportion.

## Restarts and recovery in 0.17.0

A coordinator cannot tell that its disk is old, so after every start it catches up before it votes. Until then `reckon status` says what it
waits for. No acknowledged entry is lost as long as at most a minority of disks is old or empty at one time.

| What happened | What to do |
|---|---|
| One, several or all coordinators restarted | Nothing. If no majority stayed up and a member is still missing, the others go on by themselves. |
| One folder was wiped or rolled back | Start the coordinator under the same id and address. Do not run `init`. |
| A file of a coordinator's folder is damaged or gone | Nothing. At its next start it moves what is not whole to `damaged-*`, and counts as an old disk. If damage has cost most coordinators entries of their logs, `status` asks for `coordinator recover`. |
| A coordinator's disk failed or filled up | It stops taking part, and tries again every 2 s. |
| A coordinator's disk hangs | After 10 s status says so, and if it leads it hands over. A log that hangs holds nothing up, and loses the lines beyond about 4,000. |
| A machine is gone, and a majority is up | Start a coordinator with a new id, a new address and an empty folder, and run `reckon coordinator replace`. It needs a warehouse that takes writes. |
| A machine is gone, and a second coordinator restarted | Nothing at first: the two go on by themselves. Then replace the lost one. If `status` says that they do not, make sure that it is stopped and run `reckon coordinator recover`. |
| A majority of folders is empty | Start them, and run `reckon coordinator recover`. |
| A majority of machines is gone | Stop the rest. Start a whole new set of coordinators, with empty folders, on the same warehouse, and run `reckon coordinator recover`. Do not run `init`. |

`recover` goes on from the highest log among the running coordinators, also one that the others' `--members` omits. If one of them
falls silent meanwhile, the others wait for it or for another `recover`. It shuts out any other ledger, and then catches up from the warehouse.
So no published run or `series start` is lost, and no number that was shown repeats. Runs keep the order of the logbook, and a lost manifest is written again if its files are there.
Without `--accept-loss` it refuses an empty warehouse, and one that lacks `.reckon`.

It publishes the runs that were committed and not yet visible. One whose staged files are gone is `missing`, or stays `committed` if it has numbers
that `void` can return. Unfinished runs fail if the warehouse was ahead or a majority had to be forced. Only a commit that the logbook lacks can be lost.

If the ledger has such a commit, `recover` lists it and stops. Its leader may have been cut off as it proposed it, and the lost majority may have
cancelled the run since. Give `--publish KEY` or `--discard KEY` for each. A discarded run fails, uses no numbers and can be submitted
again. `--publish` is refused if the warehouse shows that the run has failed, or that others have drawn numbers since.

A recovery that forces a majority, or finds the ledger behind its warehouse, gives the ledger a new id. A member that missed it, whether it was down, frozen or cut
off, is not heard until it has moved its log to `superseded-*`. It does that by itself, and is filled afresh.
Until then its folder counts as an empty one. If nothing shows which of two ledgers is the later, `status` asks for `recover`.

Once a coordinator has a log, the addresses in it count, and not those of `--members`.

A follower stands for election after 250 to 400 ms of silence, and waits up to 3.2 s while it sees signs of overload. For
distant coordinators, raise the lowest figure on all of them with `RECKON_JAVA_OPTIONS=-Dreckon.electionTimeoutMillis=600`;
the others follow in proportion.

### Beyond a minority

If most coordinators lose or roll back their disks together, the ledger may be behind its warehouse. It then refuses
`output` and `series start`, and names `reckon coordinator recover`. Until that has been run, `status` shows no
runs or series and says why, `run` and `cancel` exit with 3, and the API answers 503. A coordinator cannot tell that its disk is old, so after a start it answers in the same way until it has
read the warehouse's logbook. Recovery loses no published run and repeats no number that was shown, even if the old cluster
still lives. The ledger's
page says what it can lose. What never reached the warehouse cannot be noticed. So a commit, a failure, a cancellation and a revocation are
confirmed only once it has them.
