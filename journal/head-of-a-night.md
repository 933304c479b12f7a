# The head of a night

## The problem

[At full size](where-the-time-goes.md), 17 of a close's 82 s passed before its first task. The workers took 9 s to start, and only then did the leader begin its 8 s of admission.
An unprepared night spent 24 to 37 s on footers, with the store 42% busy. And a new worker spent three times a later run's processor time on its requests over TLS.

## How it was measured

All figures are from `bench/store`, with TLS and no total cap. The store, three coordinators and one worker shared eight virtual cores with other work, on a machine whose load was 80 to 165.
So a wall time here is two to four times that of a quiet machine, and only pairs say anything. The coordinators of a local cluster have only the quick compiler. One close on real machines is [below](#on-real-machines).

## Admitting while the workers start

86,278 prepared files (10 million events, seed 9152) were submitted as a new worker was launched. Two runs of each build, in milliseconds, with a profiler in the leader:

| | Before | After |
|---|---|---|
| Waiting for the worker, then listing, binding and stored facts | 18,448, 16,986 | 7,733, 7,459 |
| Pinning | 2,657, 2,946 | 1,038, 1,027 |
| Samples and the shelf | 2,788, 3,110 | 2,129, 1,802 |
| Planning | 1,781, 1,025 | 1,162, 525 |
| Encoding and the ledger | 1,465, 1,524 | 1,356, 1,326 |
| **Admission** | **27,568, 26,066** | **13,841, 12,563** |

The load was 134 before and 100 after, which flatters the change. The rows say roughly what each part gains:

- **The leader waits for no worker until a file has to be opened** (`LiveWorkers`). The listing's 3 s and the stored facts' 2 s now pass while the worker's JVM starts. The facts' index is fetched during the listing.
- **An admission counts as a waiting run.** A large worker skipped its warm-up only for a run that had begun, and a run that needs a worker to be admitted has not. That was 4.5 s of the first row.
- **Pinning** sorted every file into a tree and tested it against the earlier sources, in case two sources overlap. It now does so only if their prefixes do.
- **The planner** added up the rows of all files for each estimate, which had 476 of the planning threads' 2,957 samples. A source now keeps that sum.
- The shelf is asked beside the samples. Later, and not timed apart, the list of files came to be hashed in stretches side by side, since the first task waits for the stages' names.

Admission can now end before the last worker has joined. So if any has joined during the request, planning waits until none has for 750 ms, and for 3 s at most. The price of planning for too few was 5 s at full size.
The 750 ms are a guess from that night's joins, which were 3 to 6 s after the launch for 15 of 16.

| Not built | Why |
|---|---|
| The leader opens the late files while no worker is there | [It opens none](many-files.md), so that no file can end it. On real machines the first worker joins about when the listing ends. |
| Samples as stored work | Their places are spread by rows, so one late file moves all eight. They take no longer than the shelf, beside which they now run. |

## Dealing footers

Each worker got one equal share of the footers, so a machine that was four times slower set the time. And only the workers that were there at the listing's end got any, which would now often be one.

A share now has 512 files. A worker has two at a time at first, and one more with each answer, up to two for each slot and 16 in all. So a slow worker holds few, connections are opened only as they pay, and a worker that joins takes part within 100 ms.
**What that gains on unequal machines is not measured.** One machine cannot show it.

200,000 files (seed 9151) were admitted in 76 s, and in 15 s once prepared, at a load of 105 to 165 and with profilers on. The worker took about 0.35 ms a footer and the store 0.25 ms, so the cores set that time.
Eight free cores would need about 15 s for both (arithmetic). The worker's profile is flat: signing has 15%, the footer 13%, and no other part more. Keeping the time's text, the last Arrow schema and a copy of each request
out of it should save about a tenth, by the samples, and was not timed.

| Not built | Why |
|---|---|
| Surveying while listing | It saves at most the listing's 3 s, and nothing when the workers are still starting. No file may be opened before the whole listing has been checked against the roots and for tables' logs. |
| Keeping footers and small files on the worker that surveyed them | The scan is on that worker one time in 16 at full size, so it would mostly serve a benchmark of one worker. It needs placement by survey first. A small file still costs two requests, or none once prepared. |

## A new worker

A worker with four cores and a heap above 4 GB now joins a waiting run at once, and warms up beside it: first two trials of vector code, then the kernel's first round and the store's rehearsal. Those two end at its first task.
Before, the store's rehearsal came only after five idle seconds, so a worker that was started for one night never had it. It also spoke plain HTTP.

In a first run of 40 million events, the threads of requests took 13.8 processor seconds, against 4.6 in the second. Handshakes had a fifth of their samples, and the cipher before its compilation about as many.
The rehearsal now speaks TLS with the node's own certificate, and has handshakes, a listing and the requests for parts. The start-up cache is recorded on it too.

| One pair, from the worker's launch | Plain rehearsal | Over TLS |
|---|---|---|
| Processor seconds of requests, with the rehearsal's | 25.6 | 17.7 |
| Those of the whole worker | 70.0 | 70.3 |
| Admission, s | 14.0 | 12.0 |
| To publication, s | 40.8 | 39.4 |

The load was about 130, so **this shows no gain in all**, only that work has moved out of the requests.

One round of `targets.py first` then compared `ac1b605b` with 0.15.0, at a load of 230 to 260. curl took 4.7 s for the bytes, where a quiet machine needs 1.4. **The target of 4 s is not shown.**

| Seconds, and in brackets the worker's processor time | 0.15.0 | `ac1b605b` |
|---|---|---|
| A first run, after `cluster start` | 17.1 (30.5) | 11.3 (13.0) |
| The worker's processor time in that start | (11.5) | (15.8) |
| A second run | 8.6 (11.6) | 7.1 (8.6) |
| A first run, from the worker's launch | 23.9 (49.2) | **27.8** (43.0) |

So a first run's requests now cost 4.2 s, where 0.15.0's cost 19.4 and a second run's 3.3. From the launch it was slower, in that one pair: with no core free, warming up beside a run only competes with it.

## On real machines

Four workers of eight cores closed 21,600 prepared files on `d2ba4dec`, launched together with the client. The first joined 2.5 s after the submission and the last after 3.9 s. The first task began after 5.4 s, of which the last 1.4 s
were the wait for more workers and planning. **The build before these changes took 5.3 s there, so that pair shows no gain.** Each ran once, and one worker's host took 37% of its time in the new build's run and 7% in the other.

The workers' thread dumps showed **a mistake of ours.** That build took all first steps side by side, on the guess that a large worker has cores to spare. It has, but it had one thread of the quick compiler, which was 90% busy for 7 s.
The trial's code waited behind the rest, and three workers of four decided against vectors for Snappy, which all four had chosen in the other run. On the slow machine the store's rehearsal also went on for 13 s of the run.

So the trials now come first and alone, and one that loses is tried again after 5 s. Workers of 6 to 15 cores have three threads of the quick compiler. That follows from the dumps, and was not timed.

## Rooflines and throttling

One run each of `bench/store/targets.py`, at a load of about 80. The tables of each night were equal in all its runs. These are later runs of 10 million events at 200 MB/s, in seconds:

| | Needed, MB | The link | curl | Scan | Admission | Its MB | After the scan |
|---|---|---|---|---|---|---|---|
| Narrow Parquet, a second run | 447 | 2.24 | 2.61 | 3.66 | 1.9 | 119 | 3.1 |
| Wide Parquet, a third | 447 | 2.24 | 2.85 | 2.72 | 1.8 | 111 | 2.1 |
| gzip CSV, a fourth | 578 | 2.89 | 3.58 | 4.37 | 3.2 | 23 | 0.9 |

The scans took 1.40, 0.95 and 1.22 times as long as curl, and fetched the needed bytes to within 1 MB. The narrow one sent 44 MB more in repeats of late requests, and its worker still compiled for 5 s.
[An earlier, quieter measurement](reading-a-bucket.md#the-rooflines) had both forms of Parquet within 7% of the link. Samples cost a quarter of so small a night's bytes, but no more on a larger one.

With 5% of requests throttled and 1% a second late, 40 million events in 900 files took 24.3 s in a first run and 14.0 s in a second. Calm, they took 29.8 and 13.2 s. So the faults are within the noise, which is a fifth.

## A comparison that never ended

With 3,600 files in groups of equal ones, a run was never refused. A worker sent signs of progress while it read footers, but not while it compared files, so it seemed silent after 20 s and the run was tried again for ever.
It sends them for both now, and all groups are compared at once. Such a call may rightly take long, so a share is also dealt again as soon as its worker sends no heartbeats.
