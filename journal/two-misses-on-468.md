# The two fault schedules that missed on 468 workers

[On 468 real workers](full-night.md), a loss of power cost 72 s after the restart against a target of 60, and destroyed machines made the run take 33.3 s against 29.7.
This is what the timelines and the leader's log say of each. **Neither is mended.**

## The loss of power

| Seconds after the coordinators' restart | What happened | In a calm, warm run |
|---|---|---|
| 0 to 2.7 | A leader was elected. | |
| To 17.6 | It surveyed the warehouse, whose store had restarted too. | |
| To 41.0 | The scan, on cold processes. 450 workers had joined by 22.6. | 9.5 s |
| To 60.8 | The dedup. A worker went silent, and five were excluded for their links. | 5.4 s |
| To 71.9 | The rest | 8.4 s |

We had suspected the coordinators, which were [the longest path on one machine](cold-restart.md). They were not.

**The 15 s of the survey are probably the store's own.** We have no log of the store, and no bare request ran beside it. So we killed and restarted a MinIO of four processes on one loaded machine,
with three coordinators and four workers, and sent each gateway a bare listing and an upload four times a second.

| Restart | First listing at each gateway, s after the store's start | First upload | From the election to the run's start |
|---|---|---|---|
| 1 | 1.6 to 1.9 | 1.7, 2.0, 2.5, 2.5 | 1.7 |
| 2 | 1.7 to 2.0 | 1.7, 2.0, **17.1, 17.8** | 1.7 |
| 3 | 1.5 to 2.4 | 2.4, **16.6, 16.8, 17.6** | 1.6 |
| 4 | 3.5 to 4.6 | 3.5, 4.9, **19.4, 19.4** | 1.6 |
| 5 | 2.9 to 3.2 | 4.0, 4.0, 4.0, **18.8** | 1.4 |

In four of five restarts, some gateways took no upload until 15 s after the others, which is when the real survey ended. Here Reckon went round them, and its survey never stalled, so the match of times is all the evidence.
On the real cluster, 59 workers also reported that the store had not answered them for 5 s, though 67 workers had got in before the survey ended.

Starting the run before the survey would gain less than those 15 s. Those 59 workers began their own looks only 7 to 14 s after the restart, but for one, and no worker joins before it has seen the warehouse.
It would also let a ledger from an old backup run work that was cancelled. We did not build it.

The other large part is cold processes: the scan and the dedup took 43 s. In the two first runs that had no time to warm up, they took 27 and 30 s, without any fault.
Three of the excluded workers had been late in the scan before, and three were taken back within 6 s. The log does not say whether their links or their processors were slow.

## The destroyed machines

**The schedule was not the one that we meant.** The machines went one at a time: about 8.4, 13.5 and 22.1 s into the run, and two after it. So the run paid for three recoveries, in three stages.
The "last repeat of the scan" at 18.9 s belongs to the second.

| Part | Calm | This run | Cause |
|---|---|---|---|
| Up to the dedup | 10.2 | 11.3 | The first loss was declared after 2.7 s of silence. Its 18 reruns took 0.3 s. |
| The dedup | 5.2 | 9.3 | The second was declared after 2.6 s. Its 36 reruns took 2.8 s, and the 30 tasks that needed them 1.4 s more. |
| Up to the lines | 3.6 | 6.9 | The third took 2.7 s to declare. Tasks waited longer for their input in each stage. |
| The lines and the commit | 4.9 | 5.4 | |

- **Silence was borne three times as long as on a calm cluster.** The limit is [three times the stall that many machines have had](failure-detection.md#overload) in the last 30 s, and this run came right after the loss of power.
  We infer that, since the log does not give the limit.
- **A rerun waits for the one slot of a machine that has its file.** The last ten each began in the millisecond in which their worker's dedup task ended.
- **Homes waited for blocks that nobody would push.** A dedup task waited 0.6 s for its input in the first wave and 1.2 s in the second, against 0.05 and 0.12 (medians).
  A lost worker takes its held pushes along, and output that is made again goes only to homes that have moved.

We tried to mend the last. A home waits 100 ms, and a millisecond for each worker, before it asks. fc8dfd37 dropped the second term for a stage that has ever lost output.
These are means of six simulated nights of a scan and two stages on 468 workers, with the measured overheads and a machine destroyed early in the scan:

| | Wait in the first wave | In the second | Seconds | Quicker in |
|---|---|---|---|---|
| As it is | 1.20 | 1.08 | 22.9 | 3 nights |
| fc8dfd37 | 0.80 | 0.82 | 22.0 | 3 nights |

Nights ranged from 17 to 30 s, so the second of gain is within the noise, and a loss late in the scan showed no shorter waits. One run of `CutLinksTest` then missed its limit by 0.1 s, so db0806ad took the change back.
Counting the wait from the stage's opening gained 0.16 s in the second wave alone, in two nights, and was not committed.

## What is left

- The leader could say which reruns to push to all homes: those of tasks that ended in their worker's last 3 s.
- An urgent rerun could run beside the task in a worker's only slot. That would have saved up to 2 s here.
- A task need not be stolen while one of its sources is silent. 28 were given out about a second after the second machine went, and waited 4.5 s.
- The outside check saw a store that refused connections for about three minutes fail runs that were writing, after five failures of a task. It should hold them, as throttling does.
- Next time, destroy the machines at once, on a cluster that has rested, and run bare requests beside a restart of the store.
