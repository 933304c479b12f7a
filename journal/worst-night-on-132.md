# The worst night on 132 machines

## The questions

The growing roster, blame from the whole graph, waiting, zones and draining were built against the simulator and against
processes on one machine. Neither has cold JVMs that each own one core, tunnels that use that core, a store on other
machines, or a real loss of power. Relays start above 128 workers, so 132 is the smallest cluster that runs the code of a full night.

1. Does every fault schedule end in a right publication, and how far is each from its target?
2. Do cold one-core JVMs raise false suspicions of links?
3. What do 100 announcements of the roster cost after a power cut?
4. Are returning workers excluded while a bulk connection is still stuck?
5. Can 44 workers drain in 25 s?
6. Where do the seconds of the first exchange and of the hard night go, by a profile of one worker?

## The cluster

Release 0.9.0 (`043a764d`) on 132 one-core workers in three zones, three coordinators of two cores, a MinIO of eight machines of four cores
with two parity shards, and a client. The night had 7.9 billion events, seed 52817, with one copy of each file in each zone. The ledger, the store and
the workers' scratch lay on disks that lose unsynced writes. Page caches were dropped before the first run only. The processors were AMD EPYC
with AVX-512, whose speed differs between machines, and the traffic went through tunnels that use the machines' own cores. 0.8.0's figures are from other machines,
where a calm run took 19 to 21 s. The cluster cost 138 core-hours.

**All 43 runs of the main job were published, and the audit found each one right.** The one run of the hard night was not audited.

Calm runs took 18.3 s (the first, on warmed-up workers), 14.9 and 14.3 s, and 15.6 s under a profiler. The schedules ran in between on the same processes, so a
worker that had been killed was cold in the next run. After the second loss of power every process was new, and a calm run took 18.6 s.

| Fault, and when it struck | Two runs, s | Redone, task s of about 1,000 | Target | |
|---|---|---|---|---|
| 1% packet loss on 7 workers, throughout | 14.6, 14.8 | 0, 0 | 19.6 | met |
| A one-way cut between two workers, throughout | 15.0, 14.8 | 6, 3 | 19.6 | met |
| Two machines share their core with four busy loops, throughout | 14.2, 14.3 | 0, 0 | 19.6 | met |
| Two workers paused until after publication, at 5 and 8 s | 16.1, 16.2 | 9, 15 | 19.6 | met |
| A worker of the largest customer killed, at 10 and 12 s | 14.6, 14.7 | 5, 4 | 19.6 | met |
| A worker killed at the end of the first exchange, at 6.5 and 6.3 s | 14.2, 14.7 | 3, 2 | 19.6 | met |
| The leader killed, at 5 and 7 s | 17.2, 14.4 | 0, 0 | 19.6 | met |
| The leader killed once 90% of the files of lines were stored | 15.7, 19.2 | 0, 0 | 19.6 | met; the second kill came after the commit |
| The leader cut off with 7 workers, at 5 and 10 s | 19.7, 20.5 | 32, 44 | 19.6 | **missed** by 0.1 and 0.9 s |
| A zone of 44 workers cut off with a coordinator for 40 s, at 6 and 10 s | 20.6, 26.7 | 227, 311 | 29.2 | met |
| A store machine paused for 30 s as writing begins | 47.8, 45.3 | 5, 0 | 53.6, since bare uploads took 31 s | met |
| SIGTERM to 44 workers, at 6 and 13 s | 21.5, 34.2 | 0, 52 | nothing redone | **missed** once |
| Loss of power everywhere as lines are written, and a start 4 s later | 42 and 48 after the start | everything | 38.3 | **missed** |
| Two machines destroyed, at 5 and 7 s (new processes) | 20.6, 19.7 | 10, 18 | 23.6 | met |
| A store machine destroyed while three workers lack a third of their links (new processes) | 38.1, 42.9 | 22, 23 | 26.6, plus the store's outage | **not shown** |
| A random worker killed and started with an empty disk every 1.45 s | 47.4, in one run with 32 kills | 145 | 29.2 | **missed** |

Six more runs were meant for the pauses and kills. The script that waits for a stage took no answer for a yes, so those faults struck before admission. They took 14.1 to 17.7 s.
The second run under random kills began as the kills ended, and took 21.9 s.

## The answers

- **No sound worker was excluded in any run.** The only exclusions were one end of each one-way cut, and exactly the three workers that lacked links, within 4 s.
  Cold JVMs and returning workers raised no false suspicion. One cold worker was twice taken for lost, for about a second, because it sent no heartbeat.
- **Draining takes seconds.** The workers had exited 2 to 3 s after a signal in the scan, and 3 to 9 s after one in the dedup. That second run had begun while a zone was still
  starting, so it was planned for 123 workers, of which many were cold.
- **After a loss of power the roster is no longer the cost. Cold processes are.** In the first run the coordinators listened 6 s after the start, one led after 9 s, and the first
  task ran after 10 s. Workers joined from 13 s on, since each first times its vector code ([that guess was wrong](cold-restart.md)). The scan then took 17 s and the dedup 7 s, against 5.6 and 2 s: tasks took
  2,094 s in place of 1,000, with no warm-up and no page cache. The target's "first run" has both.
- **A destroyed store machine stopped every upload for about 18 s.** Files that were ready at 13 s were stored at 30 to 36 s, and the leader's own request had no answer either. That looks like
  MinIO's wait for a silent peer, but no bare upload ran beside it, so we cannot charge it to the store. One cost is ours: a stage that both writes a table and feeds
  another one holds back its rows until its files are stored.
- **Frequent kills compound** ([causes and cure](spare-copies.md)). A loss late in the run needs the lost worker's scan tasks, its dedup tasks and their readers again, one after another. The next kill came
  before that chain had ended. The scan's last repeat ended at 45 s, and 787 scan tasks ran again. The edges were `keep`, priced for the calm nights before.
- **The hard night took 49.0 s,** 3.4 times the main job, with 4,735 task seconds and 86 GB shuffled. Its three scans ended at 14, 20 and 34 s, and its dedup at 42 s.

## Earlier releases

0.4.0 on 200 workers, where a calm run took 21 s. One run each, with the page caches left alone. The workers and the store machine were drawn at random. The audit found every run right.

| Fault | Seconds | Work redone |
|---|---|---|
| Two workers lose power in the dedup | 22.4 | 1.2% |
| Two machines are destroyed after about 14 s | 24.7 | 0.9% |
| The leader loses power in the dedup | 33.2 | none |
| One store machine of twelve is paused for 30 s as writing begins | 49.0 | none |

The last two miss the target of 8 s more than a calm run. A MinIO of one erasure set [holds every large upload](late-uploads.md) while one of its machines is paused.

The hard night with 0.2.0: one run on 499 workers at `4adf132` took 126.9 s and shuffled 551 GB. Its plan scans the events three times: twice to find the keys
that more than one row contests, and once through a sieve of those keys, which every worker gets.
