# The close of 0.20.0 at full size

**Fifteen or sixteen new workers closed 30 billion events in 45.0, 45.2 and 47.3 s, where 0.18.0 took 57.4, 63.4 and 65.4. The target of 42 s is missed.**
Worst nights took 55.1, 58.4 and 82.7 s, against 80.5, 85.3 and 100.7, so one of three missed its 80 s. Losing all workers redid half of a close at best, where the target is a quarter. The audit found all fifteen runs right.

## The questions

One machine shares its link, its store and its speed among all processes. There, a close of [regrouped rows](slices.md) sends almost nothing through the first exchange, but that exchange costs nothing there either. So only sixteen real workers, with 30 billion events in 86,400 files, can answer these:

1. Does the close take 42 s, and the worst night 80 s? What does 0.18.0 take on the same machines, in turn?
2. Can a store serve every task of the dedup its slice of every bundle, as quickly as the cores take the rows?
3. Is a quarter redone when all workers are lost during the charges?
4. What does regrouping cost the preparation, and what does it gain the close by itself?

## How it was measured

The night had seed 41863, 86,402 files and 1.67 TB. Sixteen workers of 8 cores read it from a MinIO of 128 machines of 2 cores, by the steps of `deploy/night.sh`. The new build was `c083fbe2` with the change that became `e657a2db`, and the old one `353d787d`.
Each prepared for itself, and they took turns. Every close had new workers, whose start is in its time.

Two workers had 30 to 50% of their time stolen by their hosts. The slower one joined late or not at all, so the three new closes were planned for fifteen workers, as was the old one whose plan we read.

| Run | 0.18.0, s | New, s | Requests; GB read and written, new | The same, 0.18.0 | Task seconds redone: new, 0.18.0 |
|---|---|---|---|---|---|
| Preparing | 446 | 393 | 519,000; 1,731, 96 | 532,000; 1,656, 44 | |
| Close 1 | 63.4 | 47.3 | 31,400; 75, 31 | 59,800; 70, 11 | |
| Close 2 | 57.4 | 45.2 | 28,500; 73, 31 | 58,100; 69, 11 | |
| Close 3 | 65.4 | 45.0 | 29,300; 74, 31 | 58,000; 67, 11 | |
| A close with the regrouped rows deleted | | 53.9 | 24,500; 73, 21 | | |
| Worst night 1 | 80.5 | 55.1 | 31,800; 79, 31 | 65,500; 79, 11 | 201, 731 |
| Worst night 2 | 100.7 | **82.7** | 32,000; 82, 31 | 66,500; 80, 11 | 267, 486 |
| Worst night 3 | 85.3 | 58.4 | 32,800; 80, 31 | 64,800; 77, 11 | 289, 496 |
| All workers lost, on 16 | not run | 99.8 | 54,600; 144, 26 | | 2,388 |
| All workers lost, on 15 | not run | 69.9 | 44,400; 105, 31 | | 1,536 |

A new close has about 3,190 task seconds, and sends 20 to 22 GB between workers. An old one has 4,420 to 4,920, and sends 61 GB. Of the 31 GB written, 19 are [the dedup's checkpoint](keeping-the-dedup.md).

**The worst nights are not three runs of one schedule.** The first had [the faults of the earlier proof](the-proof.md), from 23 to 51 s, and the new build was almost done when its leader was lost. So all faults came 15 s earlier in the second and 8 s earlier in the third, for both builds.
The first and third lost the half of the workers that held the two starved ones, which flatters both builds. The second lost the other half, and **is the one to go by.**

**The two preparations do not compare.** Other work ran beside the old one. The new one took 333 s for the files and about 60 s to regroup them, and 0.18.0 took 394 s on earlier machines.

## Where the seconds go

**The limit was counted as 21 s,** from 131 GB into 16 workers at 390 MB/s, so a close takes 2.1 to 2.3 times that. The new build moves 94 GB, for which the same count gives 15 s.

The shares of cores and slots are means over all workers' machines, sampled from outside and from thread dumps. A slot runs, is free, or waits for the store, for its peers' blocks or for a broadcast. Small stages are left out.

### Close 2

| Phase | From, s | Half, 90% and all machines done, s | Tasks; median and slowest 1%, s | Cores: Reckon, other, stolen, on disk, idle | MB/s a worker: in, out, disk | Slots | The store's cores: mean, busiest | The last machine |
|---|---|---|---|---|---|---|---|---|
| Start and admission | 0 | 5.8 |  | 79%, 2%, 3%, 0%, 16% | 2, 0, 2 |  | 17%, 31% |  |
| Scan: references and late files | 6.1 | 12.1, 13.0, 13.3 | 360; 1.5, 4.2 | 45%, 11%, 4%, 0%, 40% | 161, 15, 0 | peers 40%, store 19%, running 11%, free 9% | 40%, 64% | 8 tasks (usual 26), 8 given up; its last began at 9.4 and took 3.9 |
| Dedup | 13.0 | 29.9, 31.1, 31.3 | 768; 1.8, 7.0 | 47%, 17%, 6%, 0%, 29% | 231, 125, 5 | running 45%, store 32%, free 21% | 38%, 53% | 60 tasks (usual 59), 2 given up; its last began at 28.1 and took 3.2 |
| Tiers | 32.8 | 33.2, 33.9, 33.9 | 95; 0.2, 0.9 | 37%, 3%, 2%, 0%, 59% | 9, 9, 0 | free 67%, running 31%, broadcasts 2% | 6%, 17% | 7 tasks (usual 6), 6 given up; its last began at 32.9 and took 1.0 |
| Charges | 33.9 | 36.4, 36.7, 36.8 | 360; 0.6, 1.6 | 84%, 3%, 1%, 0%, 12% | 16, 17, 0 | running 77%, free 23% | 5%, 15% | 25 tasks (usual 24), 0 given up; its last began at 35.8 and took 1.0 |
| Numbers | 36.9 | 37.5, 37.6, 37.6 | 360; 0.1, 0.5 | 77%, 3%, 1%, 0%, 19% | 5, 24, 0 | free 56%, running 29%, broadcasts 15% | 14%, 52% | 19 tasks (usual 22), 0 given up; its last began at 37.4 and took 0.2 |
| Lines | 37.8 | 41.4, 42.8, 44.0 | 360; 1.4, 3.5 | 44%, 5%, 3%, 0%, 47% | 2, 125, 4 | running 53%, free 47% | 24%, 38% | 18 tasks (usual 24), 0 given up; its last began at 42.2 and took 1.7 |
| Commit | 44.0 | 44.7 |  | 4%, 1%, 1%, 0%, 93% | 0, 1, 4 | free 100% | 7%, 23% |  |

### Worst night 2

Two workers went silent at 8 s and two at 22, two got notice at 15 s and two at 29, and the leader went silent at 36. The means include the machines that were lost.

| Phase | From, s | Half, 90% and all machines done, s | Tasks; median and slowest 1%, s | Cores: Reckon, other, stolen, on disk, idle | MB/s a worker: in, out, disk | Slots | The store's cores: mean, busiest | The last machine |
|---|---|---|---|---|---|---|---|---|
| Start and admission | 0 | 6.1 |  | 78%, 2%, 3%, 0%, 17% | 2, 0, 1 |  | 17%, 29% |  |
| Scan: references and late files | 6.6 | 13.7, 24.8, 24.9 | 360; 1.2, 5.2 | 53%, 12%, 5%, 0%, 30% | 171, 43, 1 | store 30%, running 27%, peers 25%, free 11% | 33%, 49% | 36 tasks (usual 32), 4 given up; its last began at 24.4 and took 0.5 |
| Dedup | 14.3 | 49.0, 50.7, 51.0 | 768; 1.9, 6.3 | 30%, 11%, 5%, 0%, 55% | 135, 70, 1 | store 29%, running 29%, free 26%, peers 14% | 24%, 38% | 121 tasks (usual 46), 6 given up; its last began at 47.6 and took 3.4 |
| Suspense | 52.7 | 55.0, 55.9, 55.9 | 120; 0.1, 0.7 | 12%, 5%, 4%, 0%, 78% | 42, 44, 5 | free 68%, peers 15%, store 14%, running 2% | 8%, 18% | 17 tasks (usual 17), 0 given up; its last began at 55.8 and took 0.1 |
| Tiers | 61.8 | 62.5, 62.7, 62.7 | 95; 0.2, 0.8 | 22%, 3%, 3%, 0%, 72% | 13, 13, 0 | free 48%, running 23%, store 16%, peers 14% | 5%, 10% | 8 tasks (usual 12), 5 given up; its last began at 61.9 and took 0.8 |
| Charges | 62.8 | 68.9, 69.3, 69.3 | 360; 0.8, 2.0 | 39%, 3%, 2%, 0%, 56% | 18, 19, 9 | running 48%, free 33%, store 14%, peers 4% | 6%, 12% | 38 tasks (usual 48), 0 given up; its last began at 68.4 and took 0.9 |
| Numbers | 69.3 | 69.8, 70.1, 70.1 | 360; 0.1, 0.4 | 27%, 3%, 3%, 0%, 67% | 11, 15, 9 | free 70%, running 20%, broadcasts 11% | 7%, 22% | 19 tasks (usual 45), 0 given up; its last began at 69.8 and took 0.3 |
| Lines | 70.2 | 78.8, 81.3, 81.3 | 360; 1.6, 4.1 | 48%, 3%, 3%, 0%, 45% | 4, 62, 10 | running 64%, free 36% | 15%, 24% | 29 tasks (usual 43), 1 given up; its last began at 77.8 and took 3.6 |
| Commit | 81.3 | 82.1 |  | 26%, 2%, 2%, 0%, 69% | 0, 5, 6 | free 100% | 5%, 16% |  |

## What each change gained

| Change | Gain | How it is known |
|---|---|---|
| [Regrouped rows](slices.md) | About 8 s of a close | One close of the same build without them. That one had sixteen workers and no checkpoint, so the gain may be larger. |
| [The scheduler's rules](worst-night-in-the-model.md) | 13 s of a worst night | Simulated only |
| [The dedup's checkpoint](keeping-the-dedup.md) | 5 to 10 s of a worst night, for 1 to 2 s of a calm close | Simulated. On the machines, a loss of all workers redid 48% with it and 75% without, in one run each. |
| [Operators and the rehearsal](cores-of-a-close.md) | 2 to 7% | One worker's share on one machine |
| [Admission](serial-parts.md) | None that one machine could show | Here it took 4.9 to 5.9 s, and 6.0 to 7.4 in 0.18.0. |
| [Late files](late-files.md), and [no checks beside a close](bytes-beyond-the-count.md) | Not timed alone | With the rest, and perhaps one worker more, they are the 8 s between 0.18.0's mean and the close without regrouped rows. |

## What stands in the way

- **Thirteen seconds pass before the dedup begins.** Six are the workers' start and the admission, and seven the late files, in which 40% of the cores idle. The dedup could fetch its slices meanwhile, but a reader does not know which members count until every scan task has ended.
- **The dedup takes 18 s with its cores under half used by Reckon.** A third of its slots wait for the store, whose own cores are 38% busy, and a worker receives 231 MB/s of a possible 390. So the answer to the second question is no. We did not find out whether the checkpoint's uploads or the size of a slice's request holds it back.
- **The lines take 6 s,** and the last three are uploads with three quarters of the cores idle.
- **On the worst night the dedup took 37 s and the small stages after it 12,** with nine tenths of the cores idle at the worst. Those stages waited for blocks that a starved worker held. The simulator has slow machines, but predicted 59 s.
- **After the loss of all workers the scan ran again,** late files and samples included, and then the dedup's output came back from the store. That is 48%, where the simulator gave 26%.
- **On sixteen workers there was no checkpoint at all.** With 128 slots the dedup's stage [also wrote a table](bugs/dedup-that-writes-a-table-has-no-checkpoint.md). That is mended, but **the mended plan has not run at full size.** In the same run 18 s passed before the admission began, which we cannot explain. Its leader had been cut off until a few seconds before.

The unprepared night and the hard one were not run at full size. [On the slow store](no-slower-0.20.0.md) they take what they did.

## What it cost

The machines cost 550 core-hours, where 450 were planned. About 150 bought nothing: one machine of the store failed to get its files, the audit's expected values waited for a starved worker, and one close began without one of its hosts.
