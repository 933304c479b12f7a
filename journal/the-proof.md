# The proof at full size

**Sixteen new workers closed 30 billion events in 58, 59, 68 and 84 s, where the target is 60, and the worst night in 109 and 115 s, where it is 120.** So the close met its target in two runs of four. 0.15.0 took 617 s on the same machines, in one run that also lost a machine of the store.

## The questions

One machine shares its link, its store and its speed among all processes, so only real machines can answer these.

**On a small cluster** of four workers of 8 cores, with 1.2 billion events:

1. Is the close a sixth of 0.15.0's time and a tenth of Spark's, on the same machines and store?
2. Is the hard night right from a store, and what does preparing gain it?

**On sixteen such workers,** with 30 billion events in 86,400 files:

3. Do invoices appear 60 s after the last file, and after 120 s when half of the workers and the leader are lost?
4. What do the loss of all workers, a correction and an unprepared run cost, beside 0.15.0 and a bare read?

All machines were virtual AMD EPYC, whose traffic went through tunnels on their own cores. Their hosts took 0 to 64% of a worker's time, and which workers were slow changed from minute to minute.
The steps were those of `deploy/night.sh`. A close is timed from the second in which the workers' processes and the client start, until the client has its answer. The coordinators stay up, and what a close has stored is deleted before the next.
The store spoke plain HTTP, and page caches were not emptied. Its memory could hold all of the small night, and the stored rows of the large one.

## The full night

It had 86,402 files of 1.69 TB, of seed 90437. Workers had `--slots 8 --memory 28g`, and three coordinators 4 cores each. The store was MinIO on 128 machines of 2 cores, in sets of eight with one parity shard.
Each close had 864 late files, among them a corrected one, and one file withdrawn.

Requests and bytes are the store's own counts, so they include the workers' check of earlier runs' files. Core-seconds are the workers' 128 cores times the run's time. The coordinators add a tenth, and the store is not counted.

| Run | Code | Seconds | Core-seconds | Requests | GB read | GB written |
|---|---|---|---|---|---|---|
| Preparing 99% of the files, on warm workers | `835ed71d` | 394 | 50,500 | 535,000 | 1,624 | 44 |
| **The close,** with a leader that had just started | `9617cb71` | 83.6 | 10,700 | 69,000 | 76 | 11 |
| | | **59.3** | 7,600 | 62,000 | 70 | 11 |
| | | **58.3** | 7,500 | 61,000 | 70 | 11 |
| The same with one file still wrong | | 68.4 | 8,800 | 61,000 | 70 | 12 |
| Its correction, on new workers | | 51.2 | 6,600 | 46,000 | 52 | 11 |
| **The worst night** | | **109.0** | 14,000 | 71,000 | 83 | 12 |
| The same with the other eight workers lost | | **115.0** | 14,700 | 72,000 | 85 | 12 |
| All workers lost with their disks | | 119.4 | 15,300 | 111,000 | 130 | 12 |
| Unprepared | `835ed71d` | 385.9 | 49,400 | 541,000 | 1,690 | 21 |
| 0.15.0 | `7e6d0166` | 616.6 | 78,900 | about 540,000 | about 1,680 | about 11 |

0.15.0 needed 39 s of that to start its workers. It gave up a worker as silent 15 times, and redid an eighth of its work. After 450 s of its 576 a machine of the store was lost, which we had not planned and which may have cost it a minute. Its counts include an estimate for that machine.
**A bare read** of a tenth of the night, with curl and after that loss, gave 250 to 351 MB/s a worker, and 4.9 GB/s in all. That makes 318 s for the 1,547 GB that a run needs. The unprepared run took 1.21 times that, where 1.1 is the target: its scan took 324 s, its admission 33, and all the rest 29.

The audit found all 18 runs of the sound night right, those of the next table included, and the run with the wrong file wrong.

Preparing and closing moved 1.02 times the bytes of an unprepared run, and rented 1.17 times its core-seconds, since those workers mostly waited for the store. By its own count a close fetched 60 GB and the unprepared run 1,547. We did not find out what else makes up the store's higher counts.

**One liberty was taken.** Stored work is named by the build, so `9617cb71` would have had to prepare the night again, without its late files. To save those minutes of 400 cores, its copy on these machines was given the identity of `835ed71d`, by one constant. No code that makes or reads stored rows differs between them.

### What each change gained

The builds in each half of this table took turns. `835ed71d` has [the new order of sending](order-of-sending.md), and `9617cb71` also the rule for slow senders and the wider window.

| Code | Closes, s | From the scan's end to the charges, s | The worst night |
|---|---|---|---|
| 0.17.0 | 81.6, 112.4, 84.6 | 38, 64, 41 | |
| `835ed71d` | 85.1, 75.9, 71.6 | 43, 32, 26 | 133.3 |
| `9617cb71` without the wider window | 71.5, 83.8 | 26, 36 | |
| `9617cb71` | 83.6, 59.3, 58.3 | 20, 15, 14 | 109.0, 115.0 |

**The window is the change that shows.** With it a scan's blocks leave as they are made, and no machine ends the scan with a gigabyte unsent. The order alone may gain 9 s. The rule for slow senders shows no gain here, though [it does in the simulator](order-of-sending.md#a-slow-sender-looked-like-the-quickest-worker).
We had tried a wider window [once before](where-the-time-goes.md#what-we-tried-there-and-what-failed), judged it by the wrong stage, and taken it out. And [the quarter night](quarter-night.md) had led us to expect 50 s of 0.17.0, probably because four workers less often include a very slow one than sixteen do.

### Where the seconds go

| Phase | The quickest close | The slowest | What bounds it |
|---|---|---|---|
| The client starts, and the leader admits the run while the workers start | 7.6 | 15.2 | The leader: 3.9 s to list and bind 86,402 files, and 1.0 s to pin them. The new leader took twice as long. |
| Scan of stored rows and late files, and the first exchange | 25.2 | 36.5 | The links and the store. The slowest close redid the part of a machine that had lost 60% of its time and was given up. |
| Dedup and second exchange | 12.4 | 14.3 | Its tasks take 8.5 s of all slots. The rest is waiting for input. |
| The last blocks, and small stages | 2.0 | 5.3 | The slowest sender |
| Charges and numbers | 4.0 | 4.5 | Cores |
| Lines, to the store | 5.9 | 6.6 | 11 GB of uploads, and a tail of tasks |
| Commit | 1.2 | 1.2 | 1,404 files are looked for, and one round |
| All | 58.3 | 83.6 | |

**The limit is about 21 s, so the best close took 2.8 times the limit.** Each worker receives 8.2 GB from the store and its peers, and the best rate that one kept up for ten seconds was 390 MB/s. The store's best rate, 5.2 GB/s in the unprepared scan, would allow 14 s.
Of the other 37 s, 19 are phases that move almost nothing into a worker: admission, charges, lines and the commit. The remaining 18 are the two exchanges' stages running at little over half of that rate, on machines of which some are two or three times slower than the best.

The late files cost much. They are 1% of the night but a quarter of a close's bytes, and the correction, which had none, scanned in 17.7 s against 25.2. `prepare --watch` leaves far fewer than 864.

### The faults

**The worst night.** After 23 s two workers were cut off without a word, after 30 s two got their notice of 25 s, after 37 s two more were cut off, and after 44 s two more got notice. After 51 s the leader was cut off for good.
Eight new workers with empty disks started after 90 s. The two nights redid 685 and 706 of about 5,300 task seconds. Their scans ended after 72 and 74 s, since the parts of the four silent workers were done again by the eight that were left.
Both are under twice the two quick closes.

**All workers** were killed after 51 s, during the charges, and new ones with empty disks started at once. The run went on by itself, but **redid 3,702 task seconds, which is four fifths of a close,** where [a longer night](checkpoints.md) redoes a quarter.
No checkpoint held the dedup's output, so the scan and the dedup ran again. The preparation was kept, and that is why this took two minutes and not thirteen. The leader was not lost in this run.

## The small cluster

The night had 3,602 files and 67 GB, of seed 52817. The store was MinIO on 16 machines of 4 cores, and the code was 0.17.0, so it lacks the three changes above. The rounds took turns.

| Seconds | First round | Second | Third | Read from the store, GB |
|---|---|---|---|---|
| Preparing | 58.7 | | | 68, and 1.8 written |
| **The close** | 19.6 | 18.9 | 19.9 | 4.5 |
| 0.15.0, without 11 to 34 s to start its workers | 78.3 | 115.6 | 115.0 | 67 |
| Spark 4.1.2 with Comet 1.2.0, tuned, without 23.5 s to start | | 240.5, then 232.2 | | 64 a run |
| Unprepared | | | 115.7 | 72 |
| Preparing the hard night | 78.3 | | | 67, and 35 written |
| **The hard night's close** | 31.0 | 35.9 | 31.9 | 12.7 |
| The hard night unprepared | | | 115.6 | 81 |
| The hard night with 0.15.0, without its start | | | 116.9 | 78 |

The audit found all twelve of these runs of Reckon right, the five of the hard night included, and Spark's seven tables equalled the first close's. One more close of the hard night never began, because our script stopped its workers.

**The close took a fifth to an eighth of 0.15.0's time,** when both include their start: 4.7, 8.0 and 6.4 times. So the target of a sixth was missed in the first round. A fixed 4.6 s of these 19 are the start and admission.

**It took a twelfth of Spark's time, but that figure is soft.** The large cluster started after the first round, and from then on this store gave about 0.6 GB/s where it had given 1.0. Spark ran while the large one was busiest. If Spark lost as much as 0.15.0 did, the ratio is 8 and not 12.
Spark's workers also used four of the sixteen gateways, one each, and had a load of about 3 on 8 cores when we looked.

At the end curl read 166 to 196 MB/s a worker, so 85 s for the bytes that a run needs, and the unprepared run took 1.35 times that. The same machines had prepared at 260 MB/s each. So neither a link nor the store's cores set that rate alone: it moves with what else runs on their hosts.

## What was not done

The hard night was not run at full size, where it would store about 860 GB, above the default bound. Four workers on each small machine were not tried here, since the time went on the close.

## What wasted machines

Both clusters cost about 790 core-hours, of which the small one had 75. We had planned 450 for the large one, and spent the rest on comparing four builds. The small one's runs overlapped the large one's upload, which saved a quarter of an hour and spoilt the comparison with Spark.
Letting each host claim the next piece of the upload worked: 1.67 TB took under twelve minutes, where fixed shares had needed 24. The audit's `expect` overloaded its store of eight small machines once, and its second try kept what had been sent.
`ready` waited three minutes for that store after we had given it back.
