# Faults on real processes

The simulator runs the real scheduler and ledger state machine, but not TCP, Ratis, the API, the files or the code that
joins them. The harness was written from the promises by someone who had written none of those. Every bug that it led to
lay in such a joint, and each cost time or availability. None gave a wrong row or number.

## Choices

| Question | Choice | Why |
|---|---|---|
| How to cut | A network namespace a machine, nftables inside | A proxy acknowledges packets itself and so hides TCP's back-off, which caused two of the bugs below. Nodes also tell each other their own addresses. The rules' counters prove that a cut dropped packets. No proxy was built. |
| The oracle | Plain DuckDB with a one-line macro for `next_number` | `reckon reference` shares the front end with the engine. For `random()` the reference replays the published draws. |
| Landing a fault inside a run | Pause all workers, confirm that the run is unfinished, strike, wake the rest | These runs take 1 to 3 s. With free-running clients, faults met only 3 of 6 runs. Beginning two nights just before each episode made that about three quarters. |
| Seeing a minority commit from outside | Record when each coordinator was certainly alone | A key first sent after all were alone must not be admitted or visible before that ends. Spans are shortened at both ends, so the check can miss but never accuses wrongly. |

## Bugs

| Bug | Found by | Cause | Fix |
|---|---|---|---|
| After `coordinator replace`, no run could start once the new member led | `RepairTest` | Workers knocked only on the addresses that they were started with | Coordinators tell workers the members (30b96f7) |
| A leader cut off from the workers kept leading, and runs failed after 30 s | Reading the hand-over rule after that bug, then two tests that failed | It handed over only if it had once had workers and a run was going | Followers pass on the knocks of stranded workers |
| Workers came back 25 s after a 31 s cut had ended | A gap in the history of one of those failures | TCP doubles its pauses, up to 120 s, and nothing closed the connection | Receipts, and closing after 12 s without one (d787691) |
| The ledger had no leader for 54 s after a 58 s cut had ended | `LongCutTest` | The same in Ratis's gRPC connections | Reconnect after 8 s of silence (b972005); ready in 0.3 to 2.4 s since, four times measured |
| A one-way cut between two workers made a run of about 3 s take 17 s | The leader's log | Each stage discovered the deaf pair anew | A repeated complaint makes one end sit out |
| `output` denied a published run while the ledger was behind its warehouse | Reading, while writing `RepairTest` | Only admission checked that | It refuses and names the recovery (30b96f7) |

Left as they are, and stated in the promises: `status` shows the old ledger until such a recovery, and a run's `attempts`
and `redone_seconds` start from nothing under a new leader.

## Wrong guesses

- I took the back-off bug for mended when `LongCutTest` first passed, ready in 3 s. That was luck: a connection that is
  idle during a cut has no back-off. The next run took 54 s.
- Random faults led to none of the bugs. They wait for all nodes to be ready before they measure, which hid the back-off,
  and only one episode in fifteen outlasts the time-outs. Directed tests, and gaps in histories, did better.
- `attempts > tasks` seemed a sure sign that a kill had cost work. It is not if the victim's attempts were only waiting,
  or if the leader changed. Tests now choose a worker in the middle of an attempt, or compare file times.
- Progress is a poor trigger for a run of a few large tasks: ten runs in a row passed 0.6 only at their end, and ten of
  another pipeline passed 0.1 while no attempt ran. Tests now also wait for a running attempt, or for an open output file.

## Does the check catch anything?

Besides the eleven spoilt histories and warehouses of `PlantedFaultsTest`, three faults were put into the engine once:

| Change | Result |
|---|---|
| Status read without going through the log | The history check: two leaders "answered for a majority while alone". The tests' own assertions passed. |
| A series' stored end one too low | The history check: "INV-0 has a gap or a repeat" |
| A restarted coordinator votes at once | In `aForgetfulCoordinatorDoesNotHelpALaggingOneToLead` the lagging member led, and its status had lost the published run. The trial was stopped before its final check. |

## Random runs

All on a shared 32-core machine whose load was between 30 and 470, with cuts. A run counts as struck if it was admitted and
unfinished when a node was killed, paused or cut off. Nights without numbers can be published under two keys.

| Commit | Command | Nights | Published | Runs struck | Faults | Failed other than by `cancel` | Broken promises |
|---|---|---|---|---|---|---|---|
| 3c43d5e | `bin/faults 100 100` | 100 | 102 | 81 | 94 | 0 | 0 |
| aa231b3 | `bin/faults 200 100` | 100 | 109 | 79 | 105 | 0 | 0 |
| e9b5a18 | `bin/faults 300 60` | 60 | 66 | 45 | 61 | 4 | 0 |
| b972005 | `bin/faults 400 100` | 100 | 104 | 85 | 115 | 1 | 0 |
| b972005 | `bin/faults 500 100` | 100 | 105 | 78 | 89 | 0 | 0 |

Such failures said "No worker has been reachable for 30 s"; those of seed 302 came while all workers were dead for 39 s.
Their keys were published when repeated. The runs of b972005 came after every fix above.

## The check repeated on a5b9074

With fresh seeds, three side by side and next to other test runs (load 20 to 40 when sampled). Nothing was run twice.

| Command | Nights | Published | Runs struck | Faults | Failed other than by `cancel` | Broken promises |
|---|---|---|---|---|---|---|
| `bin/faults 7100 80` | 80 | 83 | 42 | 78 | 0 | 0 |
| `bin/faults 7200 80` | 80 | 84 | 58 | 72 | 0 | 0 |
| `bin/faults 7300 80` | 80 | 85 | 47 | 78 | 1 | 0 |

That failure came while all workers were dead for 36 s, and its night was published when repeated.

A separate script, not kept, read the twelve histories (13,493 events) and found nothing either: 2,788 ranges tile their
series, none of 56,216 answers about a run was contradicted, none of 539 listings was partial, and each of 286 keys was
published or refused. It worked out 52 spells without a majority (250 s) from the faults alone, and no status was given
and nothing became visible in them. It noticed four faults planted in a history. It ignores a spell's first 0.5 s, and no
key was first sent later in one, so these runs say little about admission without a majority. That rests on
`workersAndALeaderWithoutAMajorityCommitNothing`, which passed.

`Seeds 0 10000` fired 58,700 faults, broke no promise and published all 20,065 keys, three after a loud failure.

### The window on ten times a worker's memory

63f3cce changed that test's rows and query, and 6507c94 its workers. Its text is still ten times a worker's memory
(4,000 MiB), and 169 of its 100,000 groups of ties lay in two output files, so ties do cross cuts. But it is easier than
it was. Each form ran once on three workers, with text of ten times the memory of one:

| Query | Row | Worker | Result | Shuffled |
|---|---|---|---|---|
| Today's: one order, 100,000 groups of ties | 256 B | 400 MiB | Equal to the reference | 1.5 GB |
| Today's | 1 KiB | 400 MiB | Equal | 1.4 GB |
| The earlier: two orders, a `ROWS` frame, seven groups of ties, unique text | 256 B | 400 MiB | Equal | 3.0 GB |
| The earlier | 1 KiB | 400 MiB | **Fails by name: DuckDB is out of memory at 48 MiB** | |
| The earlier | 1 KiB | 1 GiB | Equal | 7.3 GB |

## Relays, own disks and S3

Until bf38695 every random cluster had four workers, a flat exchange, shared input and a folder for a warehouse. So relays,
the surveys of machines and uploads never met a random fault, and the failure detector never saw many machines stall.

| Question | Choice | Why |
|---|---|---|
| How a cluster is drawn | By the seed's remainders modulo 4, 3, 5 and 7 | A campaign has only a few clusters, and random draws would often miss a kind. |
| Do relays carry anything? | Twice the orders and four times the events for 8 or 9 workers | The small input makes at most four partitions. JFR's method timing, attached to three workers for 12 s, counted 15 to 71 relayed blocks in a grid and 1 to 5 in a mixed cluster, so mixed is only lightly tested. |
| Own disks | A private bind mount for each worker, two copies of each file | With one folder for all, no file could be left out. With two copies, random faults do take all of them. |
| S3 | MinIO as one more node, read through manifests | It is then killed, paused and cut off by the same code. When one published object was removed by hand, both checks noticed. |

Seeds 9020, 9102 to 9116, 9200 to 9208 and 9300 ran 20 nights each, on commits from bf38695 to 4adf132, at a load of up to
976. One failed (below) and was repeated after its fix. Only the last two clusters ran on 4adf132.

| Clusters that ended | Nights | Published | Runs struck | Faults | Failed other than by `cancel` | Wrong rows, numbers or answers |
|---|---|---|---|---|---|---|
| 26 | 520 | 558 | 338 | 522 | 2 | 0 |

Both failures named an input file with no live machine, and their nights were published when repeated.

| Finding | Cause | Fix |
|---|---|---|
| Seed 9204: a worker's scratch never became empty, against promise 6. That trial's rows and history were not checked. | Once DuckDB has spilled, it keeps an empty file until it is closed. No earlier trial had shown it. | The slot closes such a database (5fb73a8). The seed then passed, but a seed does not fix whether DuckDB spills. |
| `aRelayIsPausedUntilAfterPublication` found no repeated work, twice | The paused worker had already finished, so the fault missed. | See below. |

I blamed the second on the leader's new habit of repeating a run's detail for up to 5 s. Small runs now get a fresh one
(b292922), and the test failed again. The likelier cause is in the test: it asked who was busy within 30 ms of the pause,
when a last report could still be under way. A wait of 200 ms (397e0e8) narrowed the race and did not close it.

### Was it the test or the system?

The test, as far as can be told: the histories of the two failures were gone. Eight cases chose their victim that way.

| Option | Verdict |
|---|---|
| Wait longer | No wait proves that nothing is under way, and at 0.85 s the leader gives up on all the paused workers. |
| Ask afterwards | Chosen (ec71c12). Once the run is published without the victim, its attempts are final. If all that it had begun were accepted, the fault missed and another night is tried. Otherwise there must be more attempts than tasks, as before. Ten misses fail the test. |

| The paused-relay test | Nights | Hit, and work was repeated | Missed, and none was | Any other outcome |
|---|---|---|---|---|
| Without the wait, on 2 cores | 60 | 60 | 0 | 0 |
| With the race widened: busy workers named 30 ms before the pause, stopped after 400 s | 334 | 13 | 321 | 0 |

So the race did not come by itself. Forced, it gave the symptom every time that the victim had finished, and never otherwise.

A cluster's folder written by 4b1af75, before all these changes, opened under 4adf132: its key attached to the old run, and the next
night went on from statement 1,963.

## The check repeated on 0.2.0

On 78bb8e4, which differs from 69d87e4 only in tests, by someone who had written none of the engine. The campaigns ran side by
side with `.ci/run`, each in a fresh clone, and none was run twice. `.ci/run` passed in 10 minutes, with 2,433 tests and none skipped.

| Command | Nights | Published | Runs struck | Faults | Failed other than by `cancel` | Broken promises |
|---|---|---|---|---|---|---|
| `bin/faults 9400 60` | 60 | 66 | 44 | 62 | 0 | 0 |
| `bin/faults 9404 60` | 60 | 64 | 52 | 63 | 0 | 0 |
| `bin/faults 9408 60` | 60 | 63 | 32 | 69 | 0 | 0 |
| `bin/faults 9204 20` | 20 | 21 | 9 | 22 | 0 | 0 |

Of the ten clusters three were flat, four in a grid and three mixed; six had input on their own disks, and five a warehouse on S3.
Every night was published at most 7.0 s after its faults had ended and its nodes were ready.

A second script, not kept and sharing no code with the harness, read all ten histories (11,652 events):

| Promise | What it found |
|---|---|
| 1 | None of 430 listings and 3,357 answers to `output` was partial, and no visible run vanished. |
| 2 | Not checked: histories hold no rows. That rests on `RowCheck` and on the [random pipelines](fuzzing.md). |
| 3, 7 | None of 41,988 answers about a run was contradicted or forgotten, and 2,386 ranges tile their series. |
| 4 | In 70 spells without a majority (143 s, worked out from the faults alone, less the first 0.5 s of each) no status or output was given. |
| 5 | No key was published for two nights, and no night numbered under two keys. |
| 6 | Every run ended, and each of 239 keys was published or refused. |

It noticed four faults planted in a history. Again no key was first sent inside a spell, so admission without a majority rests
on the directed tests. Seed 9204 left no file, but nothing shows that DuckDB spilled this time, and 5fb73a8 has no test of its own.

`Seeds 0 10000` fired 58,664 faults, and 58,609 in a grid. Both broke no promise and published all 20,065 keys; without the grid,
one came after a loud failure to sync durable blocks (seed 8033).

Random pipelines gave no wrong row in 10,000 fresh seeds, but one valid pipeline failed on a cast, [since mended](fuzzing.md#what-was-wrong).

## Admission without a majority

Nights begin just before an episode's first fault, so in no random history was a key first sent while no majority existed.

| Option | Verdict |
|---|---|
| Begin the nights at a random moment of the episode | Fewer would be struck while they run, and most would still miss the outages. |
| Hold each outage for some seconds | It would lose the short ones, after which the old leader still leads. |
| One more client after each fault that leaves no majority | Chosen. It draws no random number, so a seed keeps its jobs and faults. It asks the last leader first, since that one steps down within a second. |

Reading the checks against the promises showed four more gaps:

| Gap | Now |
|---|---|
| Every change, even to a worker, ended a spell alone and began another. An answer that spanned two was not checked. | A spell lasts until the coordinator is in touch again. |
| A coordinator behind a one-way cut did not count as alone. | It does. |
| Output was asked for only after a status, so hardly ever of a lone coordinator, and promise 4 was not held against it. | Each is asked regardless, and every answer is checked. |
| Nothing checked that `cancel` answers with a failure or a commit. | It is checked. Reading for that showed that it could answer `running`, if the key was admitted just behind it. No run had shown it. |

In `bin/faults 11002 140`, before the rule for one-way cuts, 52 keys were first sent in an outage, and all were admitted after it.
The logs show such keys reaching a lone leader's ledger. The two clusters before the change had none.

Still open in the harness: it allows a key four failures whatever they say, and only prints them. It restarts a wiped
coordinator together with all others, so an old disk beside a lagging one is met only by the directed test.

## The check repeated after the last fix

On 8312f94, by someone who had written none of the code. Each command ran once, in a fresh clone, up to five side by side on a
shared 32-core machine (load about 35 when sampled).

| Command | Nights | Published | Runs struck | Faults | Failed other than by `cancel` | Broken promises |
|---|---|---|---|---|---|---|
| `bin/faults 13000 60` | 60 | 93 | 42 | 66 | 0 | 0 |
| `bin/faults 13003 60` | 60 | 84 | 23 | 63 | 1 | 0 |
| `bin/faults 13006 60` | 60 | 90 | 47 | 61 | 3 | 0 |
| `bin/faults 13009 60` | 60 | 85 | 45 | 56 | 2 | 0 |
| `bin/faults 13012 60` | 60 | 86 | 38 | 62 | 0 | 0 |
| `bin/faults 13015 60` | 60 | 85 | 30 | 51 | 0 | 0 |

All 25 kinds of fault were met. Of the 18 clusters five were flat, nine in a grid and four mixed; twelve had input on their own disks,
and eight a warehouse on S3. The six failures came while all workers were dead for 36 to 38 s, and said so. Every night was published at
most 8.6 s after its faults had ended and its nodes were ready.

A second script, not kept and sharing no code with the harness's checks, read the histories (25,991 events, 1,439 submissions)
and the warehouses:

| Promise | What it found |
|---|---|
| 1 | None of 1,071 listings and 7,504 answers to `output` was partial. No visible run vanished, changed or was later called uncommitted. |
| 2 | All 523 runs (1,390 tables, 501 million rows) equal stock DuckDB 1.5.1, in rows and in each file's column types. The script carried the series' ends from run to run itself. |
| 3, 7 | None of 126,525 answers about a run was contradicted or forgotten. 5,270 ranges tile their series in every status and listing, and agree with the 291 `_run.json` in folders. |
| 4 | In 105 spells without a majority (412 s, worked out from the faults), 137 keys were first sent. None was admitted before its spell ended, and no coordinator answered while alone. |
| 5 | No key was published for two nights, and no night numbered under two keys. All 101 refusals had a rival. No run outlived one of 82 cancellations. |
| 6 | Each of 564 keys was published or lost to its twin. Each of 54 failed runs and 692 submissions that were not admitted gave a reason that matches a cancellation or a fault of that episode. |

It noticed 24 faults planted in a history or a warehouse. At first it missed one, a changed type in one file of several, since DuckDB
takes a glob's types from its first file. `RowCheck` reads its types from such a glob too.

| Other runs | Result |
|---|---|
| Twelve clients at once on a local cluster, racing, cancelling and setting deadlines, under 35 kills and pauses: 1,839 nights, 7,225 submissions, 3,899 cancellations | The same script found nothing, and all rows equal DuckDB's. |
| `Seeds 200000 210000`, without and with the grid: 57,930 and 57,781 faults | No broken promise, and all 20,025 keys published. One came after a loud failure to sync durable blocks, in a night of one-way cuts and mangled messages (seed 203251, without the grid). |
| Random pipelines, 10,000 seeds from 1,200,000 | 7,994 equal DuckDB and 1,998 a second plan. The reference could not run 8. |

Not covered: power loss, input on S3, a distributed store, five coordinators, and more than nine real workers. Only directed tests
meet an old disk beside a lagging one, or `coordinator recover`.

### What it found before the last fix

780 nights on b793901 and 1c644bf broke no promise. The twelve clients did show a submission that was told `Cancelled` though it was
sent after the cancellation had been answered. It had joined an equal request, and reading that code showed worse.

| Finding | Cause | Fix |
|---|---|---|
| `cancel` answered `failed`, and the run was published, against promise 5. With clients that abandon some cancellations, 75 answers in 638 nights were wrong. | An answer that nobody collected was kept for 5 s, and given to the next equal request, although the key had been started again. The harness cancels each key only once. | A cancellation never joins another (ad7d810). No such answer came in 3,739 nights since. |

Left as they are: that `Cancelled`, after which the command has to be repeated; the 404 for a failed run whose key has run again, which
the promises now state; and a deadline that passes before a numbering run is admitted, which is reported as a wait for earlier runs.

## Wrong bills without a crash

The harness passed 0.2.0, which billed a night twice after any late file. Its clients only ever repeated identical requests,
and its oracle took each run alone: two runs can each equal DuckDB and together bill every shipment twice. The additions
were written from the promises and the interface, by someone who wrote none of the engine.

| Question | Choice | Why |
|---|---|---|
| Where the new requests go | Two more clients with a random stream of their own | Among the nights, they would have changed every seed's jobs. They also run through all episodes, so a story of ten requests meets several faults. |
| The oracle | Each shipment and its price follow from a few numbers in the history | DuckDB would need the serial order of the runs, and only the engine could have told it that. |
| When a refusal is right | Its message names a rival that is published in the end | With "a rival was sent", two nights could refuse each other and neither be billed. |
| A retired run | Its client copies it first | Its rows still count. |
| A corrected file | Same size and time, one row in the middle of 400 kB | That is what 0.2.0 could not see. |

On 0.2.0, with the four stories that need no new option (seed 21, 8 nights), the checks reported 21 runs that billed shipments
twice, and 2 keys that gave an old result for a corrected file. No earlier job's expectation had to change.

### Campaigns

All ran on a shared 32-core machine, at a load of 25 to 150. Rows count the clusters that passed; the two that did not are below.
Commits marked * had the harness's next change on top.

| Commit | Seeds | Nights | Stories | Published | Refused | Runs struck | Faults |
|---|---|---|---|---|---|---|---|
| 4883f05* | 21000, 21001 | 40 | 99 | 328 | 189 | 67 | 43 |
| 365e51c | 21002 | 20 | 26 | 104 | 50 | 42 | 24 |
| 5deadf2* | 21003, 21004, 22000 to 22005 | 160 | 172 | 692 | 362 | 270 | 149 |
| 290c1cb | 22007 to 22009 | 60 | 83 | 320 | 169 | 119 | 68 |
| 3488776 | 23000 to 23004 | 100 | 133 | 507 | 263 | 181 | 104 |
| cf4d924 | 23005 to 23009 | 100 | 91 | 395 | 202 | 176 | 99 |
| f5cd793 | 23010 to 23013 | 80 | 96 | 380 | 190 | 145 | 81 |
| 74a180a | 24000 to 24004 | 100 | 104 | 432 | 224 | 173 | 90 |
| 4d24494 | 24005 to 24007 | 60 | 89 | 327 | 176 | 91 | 57 |
| 3a6101f, release 0.3.0 | 25000 to 25004 | 100 | 140 | 529 | 277 | 199 | 98 |

No shipment was billed twice or never, and no row or number was wrong. Two runs failed other than by `cancel` or a refusal, both
naming an input file with no live machine. Every night was published at most 16.4 s after its faults had ended.

| Finding | Cause | Fix |
|---|---|---|
| Seed 21003 on 365e51c left a file in scratch or staging, against promise 6. Its rows were not checked. | Probably a draft of a logbook entry: a leader killed while it wrote one left it for good. The trial's data was gone and three repeats passed, but a kill at that moment showed it at once. | Drafts are swept (b7cf0a0), and the same kill leaves nothing. The harness now names what is left. |
| Seed 21004 on 365e51c: "a failed run goes on" | The test. Status now lists submissions that have no id yet, and the check took them for one run. | e90e82b, with a planted fault for that check |
| The harness hung after seed 23004 had passed | The test. It waited a second time for nodes that had ended, presumably for another process with the same pid. | It waits only for live ones. |

I first suspected the warm-up for the leftover, since every node logged that it had failed. That was a fault of its own (115b201), and no
check reads the logs.

### By hand

| Tried | Result |
|---|---|
| Some 120 variations of resent nights, repeated keys, `published/` paths, `--replaces`, `retire` and checks | Three kinds were wrong and are mended: the next night of one growing folder was refused, `2027-1-3` after `2027-01-03` billed twice (both f1cc079), and `--replaces` took a run of any pipeline (c64f113). |
| Staging deleted at random around the commits of 240 overlapping numbered nights | 203 executions were repeated, and 2,415 rows had the numbers 1 to 2,415. |
| The same while leaders were killed and paused | One run of about 150 was published with a file missing, since the deletion also reached the folder that was being renamed. Every later night was refused, naming the file. |
| The settlement on clusters of 0.2.0, one local and one with an S3 warehouse, upgraded by the changelog | Keys, series and `published/` went on. An old night was refused when moved, commented or sent with a late file. With a file missing it was billed again; since b03e096 the local one refuses that too. |

Wrong or open in 0.3.0: after its table is renamed or its path narrowed, a pipeline that leaves out what is billed bills a half-overlapping night
twice. A night picked by `max(day)` from a growing folder is refused the next day. A deposed leader can log that `coordinator recover` is needed.
Random faults do not meet `void`, `recover` or a lost staging folder; only directed tests do.

## Faulty gateways, and the check of 0.4.0

0.4.0 repeats late requests through other gateways and reads ranges of S3 objects ahead. The harness had one gateway and no input
on S3, so it met none of that. It was extended, and the check was run, by someone who wrote none of the engine.

| Question | Choice | Why |
|---|---|---|
| Which clusters | One seed in five, formerly a folder's | Seeds with a bare MinIO keep their cuts from the store, and CI's seed keeps its work. `-Dfaults.step=5` stays with one kind. |
| Which gateways are faulty | All three: one request in 25 is slow, and another is spoilt | Nodes avoid a bad gateway for 30 s, so a single one would meet few requests. |
| How long a request is held | Up to 15 s, and then it is carried out | That outlasts the time-out, and a loser that lands late is the new risk. |

| Commit | Seeds | Nights | Stories | Published | Refused | Runs struck | Faults | Spoilt requests |
|---|---|---|---|---|---|---|---|---|
| 8c9aead | 26000 to 26004 | 100 | 106 | 435 | 215 | 192 | 96 | |
| A draft of edcbd97 | 26102 | 20 | 42 | 147 | 76 | 30 | 22 | 2,080 |
| A draft of 5fb423f | 26112, 26117, 26137, 26147 | 80 | 67 | 305 | 148 | 123 | 78 | 5,223 |
| 2419409 | 27000 to 27006, 27200 to 27205, and every fifth of 27102 to 27122 and 27303 to 27318 | 440 | 577 | 2,221 | 1,153 | 758 | 432 | 10,124 |
| 084934e, release 0.4.0 | 28000, 28002, 28003 | 60 | 77 | 297 | 161 | 94 | 57 | 1,117 |

No cluster broke a promise, at a load of up to 80 on 32 cores. Five more were stopped unchecked when a newer commit came. On the last two
commits no run failed other than by `cancel` or a refusal, and every night was published at most 12.3 s after its faults had ended, or 32.9 s
behind gateways, which never calm down. Earlier, three runs failed by naming an input file whose machines were down, and one by the proxy's fault below.

| Also run | Commit | Result |
|---|---|---|
| `Seeds 400000 402000` | 1c7aa13 | 13,459 faults, no broken promise |
| `Seeds 410000 420000` | 2419409 | 68,388 faults, no broken promise, all 19,928 keys published; two after a loud failure to sync durable blocks (410123, 410923) |
| 1,000 random pipelines from 4100000 | 1c7aa13 | No difference; DuckDB could not run one |
| 3,000 from 4200000 | 2419409, df01335 | One difference, below, and none after its fix; DuckDB could not run two |
| 2,000 from 4300000 | 084934e | No difference |

| Finding | Found by | Cause | Fix |
|---|---|---|---|
| A retired run's manifest came back for good and named deleted files, against promise 1 | Reading, then `GatewayFaultsTest`; no seed | The copy of the write that had lost its race landed after `retire` | The next sweep of any run deletes a manifest that has a tombstone (5fb423f). Until then it is visible. |
| Two plans gave `1 month` and `30 days` different tiles of `ntile`. Both answers were valid, but the manual promises one. | Pipeline 4202272, also on 0.3.0; only the stricter judge sees it | Rows that tied in all columns were spread by their sending task | Their forms come first (df01335) |
| Writes of records that already existed failed for 20 s, and a night of seed 26102 took 119 s | The leader's log | The test. MinIO refuses without reading the body and resets the connection, and the proxy dropped the answer. Direct writes of up to 3 MB got it. | 1c7aa13 |

Of the existing tests that changed since 0.3.0, one had become weaker: `FoldersTest` called the refusal of copied files itself, so nothing
held that a run does. The case `csv-copied-file` now does. The fuzzer's judge and `DifferingCopiesTest` became stricter.

Not covered: CSV on S3 and uploads in parts under random faults, a store of several machines, and whether the losers of uploads are
deleted on real processes, which only `S3WarehouseTest` holds. Nothing counts how often a seed reached `Order.Hurry` or a stolen partition.

## What the harness does and checks, as of 0.11.0

The harness starts three coordinators and some workers as processes. Each machine is a network namespace, and cuts are
nftables rules inside those. That needs Linux, root, `iproute2` and `nftables`. Without them the nodes use loopback
addresses, every machine has all input, random faults leave cuts out, and the tests of cuts are skipped with a message.

Each cluster takes 20 nights and the next seed, which also says what the cluster is like. Any five seeds in a row meet
every choice:

| | Choices |
|---|---|
| Workers | 4, with a flat exchange; 9 on three machines or 8 on five, in a grid; 9 on nine machines, mixed |
| Input | a shared folder; two copies of each file on the workers' own disks; the bucket, where it has gateways |
| Warehouse | a folder; a MinIO on a machine of its own, if `minio` is on `PATH` or in `.tools/bin`; that MinIO behind three faulty gateways |
| First night | at once; after 7 s, when idle workers may be warming up |

Nights come in pairs, and each pair meets up to three overlapping faults. In a quarter of the episodes the first falls
within 0.15 s of the submissions.

| | Faults |
|---|---|
| Workers | one or all killed; one restarted at once; a machine killed and wiped; one paused; one or all paused in bursts |
| Coordinators | the leader or both followers killed or paused; all paused in bursts; one wiped; one rolled back to a backup; everything killed |
| The store | killed or paused; throughout, its gateways delay, refuse, damage or hold some requests, and lose or cut some answers |
| Cuts | the leader with a machine; a machine; a random partition; one way between workers, between leader and followers, from workers to the leader, or from the leader to the store |

One episode in fifteen lasts another 35 s, which outlasts the nodes' time-outs. Clients run six pipelines, the settlement
job among them, under both plans and all edge modes. They repeat unknown and failed requests, race with the same job, with
another night under one key and with one night under two keys, and cancel. Each job has a random priority, and a trial goes beside each pair. After each fault that leaves no majority, one more
client sends a new key, first to the last leader. Meanwhile one reader lists and checksums the warehouse (on S3, the files
that manifests name), and others ask every coordinator for status and output.

Beside them two bookkeepers play one story after another, each with shipments and keys of its own:

| Story | Requests |
|---|---|
| A night sent again | New keys after a late, missing, renamed, moved or corrected file, new rates and an edit of the SQL; its own key with a corrected file; the next night |
| A night sent twice | Two keys at once, one with a late file |
| Overlapping nights | Three at once, leaving out what `published/` has billed, with and without numbers |
| A wrong night | Two `--replaces` racing for one key, the next night, and a roll-up |
| Retention | `retire` while a roll-up reads the night; then its key and its rows again |
| A late depot | `--expect`, before and after the file comes |

The seed fixes the jobs and the faults, but not the timing. So each cluster leaves `history.jsonl` and the nodes' logs in
`acceptance/target/faults/`, and after a failure its data too. The checks read the history, and use no code of the engine's
planner, scheduler or ledger:

| Promise | Check |
|---|---|
| 1 | Every listing and every answer to `output` has all of a run's final files, or none. Once a run was visible, every listing has it until it is retired, and every later status calls it committed. |
| 2 | `RowCheck` runs each published job in plain DuckDB and compares every file's column types and whole rows, both ways. For `random()` and `uuid()` it replays the published draws. |
| 3, 7 | Every answer about a commit or a failure agrees with the end. No later status forgets one. In every status, each series is covered exactly by the numbers shown for published runs, a committed or void run shows none, and the published rows hold exactly those numbers. |
| 4 | No coordinator gives a status or output while it is alone: down, or without a link both ways to another that is awake. No key that was first sent while all were alone is admitted or visible before that ends. |
| 5 | No key is published for two nights, and no night numbered under two keys. Only a job with a rival is refused, or one whose input is on machines that are down. Every answer to `cancel` is a failure or a commit. |
| 2, 5 | `BillCheck` follows each shipment of a story into the published rows. The runs that are not replaced bill it exactly once, at its price. A roll-up sees just those runs, and a retired one whole or not at all. Each refusal names a missing file, or a rival that is published in the end. |
| 6 | After each episode all its nights are published. In the end every run is decided, and no file is left in scratch, in a folder's staging or of a retired run. |
| 6 | `FailureCheck` allows a failure only if it names a cause that the history shows: a cancellation, a recovery, the run's deadline, all workers or all holders of a file away for long enough, or five failures of a task while the store was away. |
| All | `LogCheck` reads the nodes' logs. None may hold an error, an uncaught exception, a failed warm-up or a mistake such as a null pointer. |

The simulator runs the same commit code against a faulty store, and [10,000 seeds](commit-machine.md) broke no promise.
`PlantedFaultsTest` spoils a real history, warehouse or log in 39 ways, among them a repeated number, a lost row, an early
publication, a minority commit, a needless failure and a shipment billed twice or never, and requires the checks to notice each.

### Mishaps

With `--mishaps` a cluster of three or five coordinators and three workers takes 26 nights. Each pair of nights, with one story
beside it, meets a mishap, and after every four mishaps an episode of the faults above. `-Dfaults.kinds=VOID,DEADLINE` chooses
among the names in `Mishaps.Kind`.

| Mishap | The operator |
|---|---|
| A file of a coordinator's ledger is deleted, cut short or changed; its disks are full for a while; the leader is paused for 65 s | Nothing |
| A coordinator is lost for good | `coordinator replace` |
| All coordinators are restored from a backup; most or all are wiped | `coordinator recover`, discarding any commit that the warehouse lacks |
| A deadline falls while workers or coordinators are paused | Submits the key again |
| Staging is lost mid-run, or after a commit | Nothing |
| A committed run loses its staging and its input | `void`, and the night under a new key |
| An old copy takes the warehouse's place | Puts the right one back |

The last three need a warehouse in a folder. The same checks apply, but not to what an old ledger or an old warehouse showed
until it was mended. A full disk is a limit of zero on the size of the process's files.

### What it leaves out

The harness does not cut power: a killed process keeps what it had written. Under random faults its store is one MinIO process, no cut parts a node
from a gateway, and only Parquet is read from S3. No upload is large enough to go in parts. What only hundreds of workers bring about is left to the
simulator.

### Known kinds of fault

Tests on real processes are in `reckon.acceptance.faults`. A debugger's breakpoint holds one attempt at the chosen moment,
before it has reported. The test then pauses every worker, and strikes. All end with those checks, but for the tests of a wrong or lost warehouse.

| Fault | On real processes | In a module or the simulator |
|---|---|---|
| A rerun routes rows differently | `WorkerFaultsTest.rowsRoutedByRandomAppearOnceWithOneValue`, `.drawsThatAreLostWithEveryCopyAreNotMixedWithNewOnes` | `RecoveryTest.anAgreedChoiceOutlivesItsWorker` |
| An id differs between two uses | `WorkerFaultsTest.everyLineKeepsItsInvoiceWhenTheNumberingIsLost`, `.everyLineKeepsItsInvoiceWhenOnlyTheWriterIsLost` | |
| The shuffle drops, repeats, cuts or flips a block | | `RecoveryTest.aMangledBlockIsNoticedAndSentAgain`, `WorkerNodeTest.blocksThatRotOnDiskAreMadeAgain` |
| A retried commit lands twice | `CoordinatorFaultsTest.anOldLeaderWakesAfterPublication` | `FolderWarehouseTest`, `LedgerStateTest.publicationIsFencedByTermExecutionAndSeriesAndCountsOnce` |
| A zombie writes | `WorkerFaultsTest.aZombieWriterChangesNothing` | `WarehouseContract.collectsLosersZombiesAndFailedRunsButNeverAnOpenRun` |
| A request reaches the store long after its repeat | `GatewayFaultsTest` | `LateRequestsTest`, `S3WarehouseTest` |
| An unknown outcome is cleaned up | `CoordinatorFaultsTest.aCommitWhoseOutcomeIsUnknownSurvivesCancelAndCollection` | `LedgerStateTest.committedRunNeverFails` |
| A cancellation misses its run | | `CancellationTest`, `AdmissionTest.aCancellationIsNotAnsweredWithAnEarlierOne` |
| Partial files are visible | `WorkerFaultsTest.halfWrittenFilesAreNeverVisible` | |
| Reserved ranges leave gaps | `WorkerFaultsTest.aRunThatDiesAfterNumberingLeavesNoGap` | `LedgerStateTest.numberingRunsTakeTurnsAndLeaveNoGap` |
| A join with a hot key loses a worker | `WorkerFaultsTest.aJoinWithAHotKeyLosesAPiece` | |
| A file changes mid-run | `WorkerFaultsTest.aFileThatChangesMidRunIsLeftOutOrNamed` | `ChangingFilesTest` |
| An I/O error is swallowed | | `ChangingFilesTest.noFailedReadOrCloseIsSwallowed`, `FolderWarehouseTest.failedStagingStepIsReportedAndLeavesNoFile`, `KernelTest.aFailedWriteLeavesNoFile` |
| Scratch fills the disk | `ExhaustionTest.fullDisksFailTheRunByNameUntilOneHasRoom`; every trial ends with empty scratch | `RecoveryTest.oneFullDiskMovesTheWork` |
| A machine of several workers dies | `WorkerFaultsTest.aMachineOfSeveralWorkersIsDestroyed` (two workers) | `RecoveryTest.aMachineOfEightWorkersIsOneWaveSpreadOverTheOthers` |
| A relay is lost with blocks that it had acknowledged | `GridFaultsTest` | `GridExchangeTest` |
| A silent machine's files are left out | `OwnDisksTest` | `MachinesTest` |
| A busy worker is taken for dead | random bursts of pauses | `OverloadTest` |
| A bad row is retried | `CommandsTest.aBadRowFailsTheRunOnceAndItsKeyRunsAgain` | `RecoveryTest.onlyErrorsThatMayPassAreRetriedAndOnlyAFewTimes` |
| All workers die | `ExhaustionTest.whenAllWorkersDieTheRunFailsInBoundedTime` | `RecoveryTest.withoutWorkersTheRunFailsInBoundedTime` |
| No majority | `CoordinatorFaultsTest.workersAndALeaderWithoutAMajorityCommitNothing`, `SettlementTest.withoutAMajorityNothingIsPublished` | `PausedLeaderTest` |
| An old or empty disk votes | `CoordinatorFaultsTest.aForgetfulCoordinatorDoesNotHelpALaggingOneToLead` | `RestartTest` |
| The leader cannot reach the workers | `CoordinatorFaultsTest.aLeaderThatCannotReachTheWorkersHandsOverEvenIfNothingRuns`, `.aNewLeaderThatNeverReachedAWorkerHandsOver` | `RecoveryTest.aLeaderThatCannotReachTheWorkersHandsOver`, `SuccessionTest`, `HandOverTest` |
| A cut lasts a minute | `LongCutTest` | |
| Everything restarts | `CoordinatorFaultsTest.everythingRestartsMidRun` | |
| An old cluster lives on after a recovery | `WarehouseIdentityTest` | `CustodyTest.runsThatWaitForTheirTurnOutlastTheLedger` |
| A node has another warehouse, an older one or none | `WarehouseIdentityTest`, `UpgradeTest` | |
| A committed run loses its files | `LostStagingTest` | `UnpublishedTest`, `VoidRunTest` |
| Coordinators are lost for good | `RepairTest` | `RestartTest` |

### Fault schedules

`ScheduleTest` runs each schedule of machines and links in the simulator, where a share such as 1% of machines has a meaning. `FaultSchedulesTest` runs
the settlement job on real processes, with three machines of two workers and a MinIO of four machines. There one machine stands for the share.

| What fails | How |
|---|---|
| A machine of workers | Destroyed with its disk, also at 90% of the first exchange; paused until after publication; five times slower |
| The leader | Killed mid-run, and between numbering and publication; cut off with a machine |
| The network | A zone cut off with its coordinator; a one-way cut between two machines; 1% of a machine's packets lost |
| A machine of the store | Destroyed, or paused for 15 s, as writing begins |

Only the simulator kills the largest customer's worker, since in a small run that customer's lines are on every worker.

## The harness in 0.17.0

```sh
bin/faults 100 200              # a seed and a number of nights
bin/faults --mishaps 100 200    # the same, with lost disks and the operator's commands
bin/faults 100 200 -Dfaults.memory=290m    # with workers so small that they spill
```

The harness starts three coordinators and some workers as processes. It kills, pauses, wipes and cuts off nodes and their store, while clients
submit, repeat, cancel, replace and retire nights. It records what they send and get, and checks that record against each promise. The checks
use no code of the planner, the scheduler or the ledger, and compare every published row with plain DuckDB's.

Two projects bill the same shipments beside those clients, each with its own token, and prepare every delivery first. Stored work is deleted and damaged throughout.
From a cluster's seventh night on, the projects also cancel and edit nights that have checkpoints. With the ninth, one coordinator is lost and a second restarts, and the two must go on by themselves.

Cuts need Linux, root, `iproute2` and `nftables`, and are left out without them. The seed fixes the jobs and the faults, but not the timing, so each
cluster leaves `history.jsonl` and its logs in `acceptance/target/faults/`.

The harness does not cut power: a killed process keeps what it had written. Under random faults its store is one MinIO process, no cut parts a node
from a gateway, only Parquet is read from S3, and no upload goes in parts. What only hundreds of workers bring about is left to the
simulator.

### What the projects had taken away

A second reading found that adding projects had weakened the harness in two ways.

- **The series and the index were started before any fault,** also outside the projects, since a name that a project has cannot begin there by itself. Other names for the projects would have lost the check of the border.
  So the projects now bill without a series or an index until those outside have begun by themselves, and then start their own, under whatever fault is under way. A series at 0 is accepted only after it was asked for.
- **The episode without a person took the place of the fifth random one.** It now comes before that, with nights and dice of its own.

The harness also counts what published runs spill, and fails if workers of 290 MB spill nothing. Blocks of runs with a durable edge do not count, since they go to disk anyway. All three trials passed.

| Trial | Published, and in projects | Prepared files | Spilled by tasks | Spilled in blocks |
|---|---|---|---|---|
| Seed 1, 6 nights, 600 MB | 33, 9 | 64 | 0 | 5 MB |
| The same with 290 MB | 31, 7 | 39 | 19 MB | 71 MB |
| Seed 7, 12 nights, 290 MB | 110, 52 | 920 | 158 MB | 496 MB |

A further reading found that the projects now numbered so late that a trial could pass although no fault had met their numbers. That was so: in seven episodes of seed 7, no run with which `acme` drew numbers of shipments was open when a node was killed, paused or cut off.
So a trial of more than six nights now adds episodes after its own, until each project has such a run. Meanwhile the projects play only books with numbers, and each ends its book between two episodes. The trial fails if 25 episodes are not enough.
Seed 9 with 7 nights needed one, and passed. The six nights of the usual test are as they were, and have no such guarantee.
