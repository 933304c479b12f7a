# Before the full night: a proof on processes, and one worker's share

## The problem

There is one try on 500 machines, and the relays, the grid and [the plans for large clusters](large-clusters.md) had not run on more than 30 processes since they changed.
Some of a worker's costs also grow with the night and not with its share, so no smaller cluster shows them.

## The proof

Workers of 400 MB on eight cores of a machine with a load of 100 to 500, started by `deploy/night.sh`. Each machine saw only its own files, of 40 million events in three copies, and the warehouse was a MinIO.
**The audit found all 15 runs right.** The seconds show only that nothing hung. Starved coordinators also lost the leadership in several runs, unasked.

| | Calm | Kills on two machines | The leader killed | 5% cut off | The hard night | `output` |
|---|---|---|---|---|---|---|
| 0.10.0, 140 machines, mixed exchange | 47 | 47 | 39 | 43 | 31 | 0.78 |
| The same in the grid, with estimates 40 times too high | 72 | 49 | 54 | 52 | 53, with a revised plan | 0.84 |
| `5b113dfd`, 36 machines of four workers | 61 | 44 | 39 | 61 | 31 | 1.13 |

For the last row five constants were changed, so that this small night had one wave, stages for small values and a sorted broadcast. Of the time of `output`, 0.75 s is the client's own processor time.
Such a cluster takes eight minutes to start on those cores, at 20 CPU seconds a worker. The leadership is handed round until most workers have joined.

## One worker's share

A throwaway program planned the full night from seven of its real files and its customers. It ran those files, all customers and two dedup tasks in one kernel with a worker's heap.

| MB | A worker of 3 GiB, among 500 or 1,000 | One of four of 800 MiB, among 4,000 |
|---|---|---|
| Building the customers' table, and a task's room | 190 of 740 | **190 of 154** |
| The hard night's Bloom filter as planned, and the cache | 142 of 316 | 58 of 66 |
| Sockets, at 14 kB | 14 or 28 | 4 |

The customers have 6 million rows, and the planner expects 12. It allows six times their plain bytes, which is too little for narrow rows in a small worker.

| Change | Before | After |
|---|---|---|
| A join's side that does not fit is read twice from its pages, if it has a table of a few bits a key. Each task had split it on disk. | 1.35 CPU s a dedup task, in 800 MiB | 0.83 s, and 0.62 once the table is cached |
| Narrow broadcasts to 64 tasks or more are sorted, and pages hold rising numbers as differences | 20.9 MB into and out of every worker | 12.0 MB, for 5 ms in each of 95 tasks |
| A row's tree has one worker of each machine | Up to four copies a machine over the network | At most 1.25, in the simulator |
| Large pages of an edge with 128 partitions or more use no planes | 21.5 MB of deliveries | 17.3 MB, for about 30 ms |

At 10 ns a byte at each end, the second and the last should each save a worker among 500 about 0.15 s. That is arithmetic.
Planes also make the first exchange 14% larger, and **the wrong guess** was that they lose there too. On pages of 100 rows they save 22 ms a file, and their bytes cost 9.

## Uploads

- With one wave a worker had one file of lines, so a slow gateway got its full share. For a store with several gateways a task now begins another file after 12 MB, up to four.
  That rests on [the bare uploads of 64 workers](late-uploads.md#choosing-the-gateway), and was not timed. Each file costs the commit 0.3 ms.
- An upload under 2 MiB passes a large one. On 132 real workers the journal was stored 1.5 to 2.5 s before the last lines, and with 0.8.0 0.3 to 0.5 s before. The lines still end the run.
- `night.sh bare-uploads` times the store alone.
- **Uploads do not begin sooner.** The plan already sorts the lines while their numbers are awaited. What remains is [the open request](tails-on-132.md#priced-and-not-built), and no simpler form of it was found: a task that waited for late input would hold the slot that makes it.

## The gaps on 132 real workers

`842dee14` and 0.8.0 on the same one-core Zen 3 machines, in seconds, from two to six runs each:

| | 0.8.0 | `842dee14` |
|---|---|---|
| The median worker idles at the scan's end | 0.5 | 0.3 to 0.5 |
| The dedup's stage | 2.2 to 2.9 | 3.2 to 3.4 |
| The median worker's tasks in it | 1.6 to 1.7 | 1.8 to 2.0 |
| From the first upload of lines to the last | 2.9 to 3.2 | 3.2 to 4.1 |

- **Keeping an upload's turn (`6e2cb185`) was taken back.** The slow group of first uploads is there in both releases, and whatever a task's own gateway is, so herding was not its cause.
  The rule is the likeliest reason for the longer tail, but no run isolates it.
- In every run the leader searched for another plan for 0.4 to 0.6 s as it dealt out the lines, since an edge had 37 rows and not 6,621. Late in a run such an edge is no longer news.
- A dedup task takes 0.5 s on the fastest machines and 1.4 s on the slowest, and the stage waits for the slowest's two. Work costs less in a fold, where the stealing of scans evens it out.

## What lost

| | Simulated |
|---|---|
| No task ahead for workers that share a machine (`419c1899`) | 22.4 s against 22.3, as means of four nights on 100 machines of four workers |
| That, and at most two scans on a machine | 22.6 s |
| Three waves for the dedup on 132 workers | The stage took 3.4 s against 3.7, over six nights. That is near the noise, and at 500 it is half as many blocks again. |
| Copying late tasks sooner, with a multiple of 4 | The stage took 3.6 s against 3.7 |

The scan's tail with four workers a core had been put down to the dealing. In those nights the customers' broadcast lasted nearly to the scan's end, which is the likelier cause.

## Left

| | |
|---|---|
| The leader's start takes 0.26 to 0.6 CPU s for 500 workers | Encoding the plan again is 0.06 s of it, so it stayed. Queueing is half, and overlaps the plan's way to the workers. |
| The scheduler's thread takes about 0.45 ms a task on a real leader | That is 0.2 s for a light stage of 493 tasks. Comparing queues for a thief is the largest part, at a sixth. |
| A broadcast that does not fit, and has no table of a few bits a key, is still split on disk by each task | The planner should count rows as well as bytes. |
| The collector takes about 0.4 s of a worker's run | Among hundreds, a light stage probably always waits for somebody's pause. |
