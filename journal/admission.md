# Admission and publication on many machines

Admission took 1.1 s on 16 machines, 1.2 s on 168 and 4.8 s on 318, and had never been profiled. The aim was about one
second at 500 and 1,000, in a first run too. Later runs reach it on fast cores; a first run takes twice that.

## How it was measured

One real coordinator was pinned to two cores. A second process played 500 or 1,000 workers, each with its own TLS links,
heartbeats and its share of the 30-billion night's 15,449 files in three copies. Surveys were answered from memory and
samples were really read. So this measures the leader: it has no slow disk, no network delay and no follower, and the
4.8 s was not reproduced. The machine was shared, at a load of 30 to 240 on 32 cores. The table has two trials of four
runs each, before and after `4baf66a`, both with heartbeats already capped at 2,500 a second.

| From the request to the first task assigned | 500 before | 500 after | 1,000 before | 1,000 after |
|---|---|---|---|---|
| First run, seconds | 2.4, 2.6 | 1.9, 1.9 | 3.1, 2.6 | 2.7, 1.9 |
| Later runs, seconds | 1.3 to 1.8 | 0.8 to 1.2 | 1.5 to 2.0 | 0.8 to 1.4 |
| First run, the leader's CPU seconds | 4.4, 4.8 | 2.7, 3.3 | 5.5, 4.6 | 3.7, 3.4 |
| Later runs, CPU seconds | 1.9 to 3.0 | 1.3 to 2.0 | 2.4 to 3.5 | 1.3 to 2.3 |

One first run at 500, at a load of 15, took 1.4 s. What is left has no peak. In milliseconds, at 1,000 machines:

| | Surveys | Pinning | Binding | Samples | Planning | Encoding | Ledger | Starting the scheduler |
|---|---|---|---|---|---|---|---|---|
| First run | 372 | 109 | 122 | 295 | 398 | 82 | 29 | about 500 |
| Fourth | 133 | 79 | 97 | 117 | 168 | 34 | 20 | about 150 |

The JIT compiler had half of the leader's CPU in a first run. The first run's surveys and samples also include the cold
start of the process that played the workers.

## What the profile showed

**Heartbeats, which nobody had suspected.** With no run at all they took 0.47 of a core at 500 workers and 0.83 at 1,000,
nearly all on the one network thread that the surveys also pass through. Capped, they take 0.2 at 1,000.

**Three rounds, each with a thread for every machine** and a wait for the slowest. The binder now names the sources
beforehand, and each machine gets one question. A source whose path needs a macro still gets a round of its own.

**Wrong guesses.** No schema travels with each file, and the ledger's entry is one part that commits in 15 to 90 ms. Cold
footers are cheap too: a real worker on one core surveyed 95 files, dropped from the page cache, in 31 to 87 ms, and gave
its 17 samples in 270 to 490 ms. Eight of those are of the customers' one file and all went to its first holder; they are now
spread over the holders, and asked of the next after 0.5 s.

## When to stop waiting for a machine

A paused machine cost the 20 s time-out for each source.

| Rule | Verdict |
|---|---|
| Stop as soon as the expected files are found | With three copies that is at about 96% of the answers. By arithmetic some 70 files would be left with one known copy, and losing 1% of the machines would then fail every second run. Where all machines have all files, one would scan alone |
| Plan on the early answers, and add the late holders afterwards | CSV types are voted on by machine, so the plan may have to be made twice. Not built |
| Files found and at most 5% silent: wait as long again, and at least 2 s | With five paused, the first task came after 2.8 s at 500 and 2.9 s at 1,000. Machines that were 0.7 s late were all included. But a healthy machine that was 3 s late was left out, so a stale copy elsewhere was read instead of refused |
| **The same, but wait on for any that still sends heartbeats** | The leader misses a paused machine after about 1 s, which is within the 2 s. One whose disk hangs while its process lives costs the full 20 s a source. Not measured at size |

A machine that is left out is no holder, so its copies are never read, whatever they contain. The price is that a
differing copy on it does not refuse admission, and that its files have one copy less, just as with a dead machine.

The count of files had a gap. If two sources share a file, and its only machine answered for one and fell silent for the
other, the count was right and the second source lacked the file. Now a machine answers for all foreseen sources or none,
and a later source must have every known file that it matches.

## Rehearsing at size

A coordinator that 32 workers have knocked on plans four times for 256 made-up machines with 4,096 files. Without that, a
first run took 2.1 s against 1.9 at 500, and 3.4 against 2.7 at 1,000 (3.2 against 2.7 CPU seconds, and 5.1 against 3.7).
These are single runs. Small clusters do not pay for it.

## What each worker decodes

A worker needs about 31 of 15,449 files. Sending each its own would end stealing and the relay tree, so all get one plan, in
which files and splits are pages of 32 that are decoded when read. On one core:

| | Bytes | First decoding in a process | Second and third |
|---|---|---|---|
| Whole | 225,000 | 550 ms | 110 to 170 ms |
| In pages | 303,000 | 380 and 540 ms | 50 to 64 ms |

Most of a first decoding is the JVM's own warming, and that remains. The pages first came to 450,000 bytes, because Smile
packs binary values seven bits to the byte, which defeats deflate. That is now off for all messages and entries; the
header of each says which form it has.

## Publication and the views

Nothing needed speeding up. On S3 the leader makes no request for any file. For 10,000 files the entry is 256 KB; encoding
it, applying it and writing out the 1.7 MB manifest took 70, 114 and 46 ms in a cold JVM, and 11, 22 and 19 ms the third
time. The limit of 128 MiB is thus five million files, so a run beyond it fails rather than being made to fit.

The detail of 30,000 attempts is 2 MB and takes 12 to 20 ms to make (112 ms at first), for every open page, every
second. It is now shared among the pages, and reused for twenty times its cost.

A warehouse that hangs cannot be told from a large publication by time alone, and a fixed limit would hand a slow one
round for ever. So after 5 s in one call a trivial write is tried beside it, and the leader hands over only if that hangs
for 10 s too. This is tested with calls that block, not with a real lost mount.

## Taking requests out of the row

On 64 real workers, with a store that syncs every write, admission had grown to 2.5 s in a first run and 1.3 to 2.0 s later, and the
commit from 0.2 s to 0.6 to 0.9 s. No step was slow. The checks of the warehouse and of the input had each added a request or two, and
all of them stood in one row.

| Change | What leaves the row |
|---|---|
| The two requests that find the logbook's end go together | One request at admission, and two at the commit |
| A run that was just confirmed is published before the routine look | Two requests, whenever that look was due |
| The warehouse and the key's place are checked while the plan is made | Two more. Their failure still comes before any other, and nothing reaches the ledger without them |
| Samples start when a source is pinned | As much of their time as the binding takes |
| The input's record is made when the scans end | Its encoding, and the second reading of a file that was read from several copies |
| That record is written while the files are confirmed | The shorter of the two. A confirmation that is a second old by then is repeated |

One coordinator, two workers and the 60-million night in 32 files, with a proxy that adds 30 ms to each of the leader's requests and 100 ms
to a write. Two clusters of each build ran side by side on a busy machine, so the figures are noisy, and all runs were audited. The changes
were measured together, and with the [new warm-up](start-up.md#warming-up-on-whole-runs); the laps tell them apart. In milliseconds:

| | First run before | After | Second run before | After |
|---|---|---|---|---|
| Admission | 3,638, 2,128 | 1,299, 1,636 | 2,455, 1,800 | 1,232, 1,257 |
| Of it, waiting for the warehouse | 147, 145 | none seen | 157, 231 | none seen |
| Of it, samples after the binding | 1,057, 626 | 42, 46 | 466, 284 | 120, 54 |
| From the write of the input's record to that of the manifest | 890, 750 | 670, 410 | 510, 560 | 350, 350 |

What making the record early saves comes before that last span, and was not measured.

Samples need the fields that the pipeline reads, which only binding tells. Sampling all fields would read wide columns that nobody uses,
so the guess is the fields that the SQL's text names, and it counts only if it is exactly right. `SELECT *` into a table pays for a second sample.

The second reading is not rare: the customers' one file is cut into several tasks, which take different copies. It reads only such
files, and only the parts that came from another copy.

**Left in the row.** The logbook's entry, the look for a manifest and the manifest keep their order, since the [fence](warehouse-identity.md)
rests on it. The record is not written early, or every failed run would leave one. A submission of the very files that a committed run
billed, as a benchmark makes with `--again`, compares them with that run's record, which took 160 to 360 ms here. A real night does not.

## Rehearsing a longer pipeline

The large rehearsal planned four statements, and left most rules cold. It now plans the workers' made-up pipeline 12 times, and ends when
real work arrives. Binding and planning the settlement job for 64 workers afterwards, in CPU seconds, two JVMs each on a busy machine, without the cache:

| Rehearsal | Its cost | First plan, the planning thread (the process) | Second |
|---|---|---|---|
| The small pipeline, 4 times | 5.0, 5.1 | 0.63 (1.95), 0.67 (1.88) | 0.48 (1.42), 0.43 (1.44) |
| **The long one, 12 times** | 19.7, 20.0 | 0.47 (1.44), 0.44 (1.30) | 0.42 (1.27), 0.40 (1.11) |

## Doing less on a slow leader

A real leader of two cores took 0.9 to 1.5 s for 64 workers. Its wall profile showed no waiting for the disk or for a core: the same code just ran
2.5 times as slowly as here. Here, on two cores with 200 made-up machines and 6,000 files, the settlement job took 0.3 to 0.5 s.

| Change | What it removes |
|---|---|
| Rankings are not bound twice | 90 of that leader's 250 ms of binding. Here, on a loaded machine, binding took 65 to 117 ms against 90 to 209. |
| A run with `--again` is not compared with the files of runs that look the same | 140 to 510 ms on that leader. A real night never paid it. |
| Row samples are merged with a falling limit, not sorted together | Up to the 40 ms of CPU that the sort took at that leader's commit. Not timed afterwards. |

The test for unusual windows asked for a field that every window has, if only as null. Two attempts to exempt rankings by name did nothing, since a window
has no name in DuckDB's plan, and only the next profile told. A test holds it now.

**Losers.** Loading a source's samples with one `read_parquet` in place of eight gained nothing. The quick compiler alone made a large admission a
quarter slower, so only small local clusters use it.

**The aim of 0.3 s is missed.** With these changes, 200 real workers were admitted in 1.0 to 2.0 s: surveys 0.2 to 0.5, pinning up to 0.4, binding 0.2 to 0.4,
planning 0.3 to 0.5. The profile is flat. Binding and half of planning are dozens of small DuckDB queries, mostly parsing and planning them.
Binding on the first machines' answers was not built. It needs an answer for every source, and would expose the samples, which now hide behind it.
