# Checkpoints: finished tasks outlive their workers and their run

[The design](stored-work.md#blocks-and-results) came first. This says where building went another way, and what was measured.
Since then a close has [a lower price](keeping-the-dedup.md), [a late restore is waited for](bugs/a-stall-costs-a-checkpoint.md), and [the rule on the clock is gone](bugs/a-table-called-today-loses-its-checkpoints.md).

## The problem

In 0.15.0, a night that lost all workers and its leader at 89% did 93% of its work again, and one that lost power 101%. A missed deadline repeated every task,
and one failed check among 40 tables repeated 74 to 98%. After the loss of power, `redone_seconds` said 0.

## How it works

| Part | Decides |
|---|---|
| `StageNames` | Which stages are functions of a name. None that chooses or numbers is, nor any reader of one. |
| `Cut`, `CheckpointPrice` | Which stages are worth storing, from measured times and bytes |
| `Checkpoints` | Which worker uploads what and when, and which results the leader stores |
| `Lookout`, `Adoption` | When to look, and whether a stored task counts as finished, is restored or is computed |
| `PlanNotes` | Whether a failed key is planned as its last run was |
| `StorableFronts` | Where a stage is cut, so that its costly half has a name |

## Decisions

**A run does not wait for its look at the shelf.** The design had the leader adopt before the start. That puts a listing for each stage before every run, which is 30 ms or more
on a bucket. So adoption can happen at any moment, and any number of times. It cancels the attempts that it makes needless, which costs about a quarter of a second of each slot.
The same rule handles a submission that overtakes the last uploads of the run that failed: their reports make it look again.

My first version looked once a run was 250 ms old. But 200 small runs at once each last seconds, and the leader is what limits them. Now its tasks must also have worked for 250 ms,
and for 2 s before anything is stored. That came from reading, and a simulated test holds it. The burst itself was not timed.

**A task whose rows are needed is not adopted.** The design adopted every result, and restored on demand. Readers would then start, find nothing pushed, and ask the leader.
Now such a task stays unfinished, and its first attempt restores. It pushes and opens its readers as any other does. Only tasks that nobody will read are adopted.

**A worker stores the result with the blocks.** Then nothing waits for the leader to hear of an upload, and a run that fails can send its last orders and end at once.
The worker holds the pages until the upload returns. The leader stores only the results of the stages before.

**The price is by stage, and not by task.** One task that is missing needs all of its stage's input. For the same reason, the last tasks of a complete stage are stored however small they are.
Storing must cost under a twentieth of the work behind it, or half when the run is failing. An upload is charged to half of its worker's slots, since they share the link.
Charged to one slot, eight scans from a bucket could have given 17% of the link to uploads (arithmetic). The store is taken to make 80 MB/s until uploads of 4 MB or more say otherwise.

**Notes hold names.** The design planned twice and asked the shelf about both plans. The last uploads may still be under way then, and both plans would look empty. So the note lists the stored
stages with their times, and the choice needs no other request. It is read only for a key whose run has failed or is queued. It does not keep the sample's answers, since the same files give the same ones.
It keeps the old hints of stored rows, and those are used only if a scan of their source is spared.

**The cut before numbering is narrow.** It follows an aggregate that leaves a twentieth of at least 20,000 rows, in a pipeline with a check or a second table. Cutting wherever few bytes cross would add
a task to every small run.

**Digests are the second defence.** If they disagree in a run that has stored work, it starts again without any.

**A pipeline that mentions the clock shares nothing.** This is stricter than it needs to be: the clock is bound as a constant, so a stage that uses it has another name whenever its value differs.
Dropping the rule would let a pipeline with `now() AS issued_at` resume. It stays, since the promise is that nothing which depends on the clock outlives its run.

**`redone_seconds` rests on a tally on the shelf.** The leader stores it every 2 s, or every twentieth of the run, with the time of the running attempts. What stored tasks have spared is taken off.
It therefore lacks at most that long of each slot.

## In the simulator

`RandomShelf` adds the loss of all workers with or without the leader, deleted entries, a shelf that fails or hangs, a bad row, and edited plans. A restart for disagreeing digests counts as a broken promise there.

`Seeds 0 1400 auto stored`, in two parts, kept every promise: 53,609 faults, 4,343 keys published and 11,613 tasks restored. Later, on `5b431142`, so did `Seeds 0 10000 auto stored`: 371,795 faults, 30,545 keys published and 80,693 tasks restored.
Seeds 10,000 to 11,500 kept them with the two changes below. These seeds have no rescue, which [has simulators of its own](warehouse-as-witness.md#evidence).

The mutant gives names to the readers of a choice, and loses everything when 7 of 12 have finished. The digests then restart the run, and its output is right. With the digests blinded as well,
the checker reports that the published output differs from the reference. `CheckpointsTest` keeps both.

## How the schedules were measured

The scripts are not in the project, so this is what a repeat needs.

**The cluster** is on one machine: three coordinators, and four workers with `--slots 1 --memory 1g`. Each worker is pinned to a core, and has its own folder, `--machine` and loopback address. The input is in a local folder.

**The input** is 2 million rows in 24 Parquet files with row groups of 20,000, dated ten minutes back. `id` counts up, and the other columns are hashes of it: `k1` to `k4` have about 50,000 values each, `cust` has 20,011, and `v` lies from 100,000 to 899,999.

**The night** has four views like `s1`, each on the one before and partitioned by the next key. The hashing costs time and leaves `v` as it is, so DuckDB gives the expected rows without it.
`SALT` is new for each night, so that none finds another's work. `WEIGHT` is 2,000, or 500 for the short night.

```sql
CREATE VIEW s0 AS FROM read_parquet('ev/*.parquet');
CREATE VIEW s1 AS
SELECT * REPLACE (v + length(md5(repeat(v::VARCHAR, WEIGHT) || 'SALT')) - 32 AS v)
FROM (SELECT * REPLACE (100000 + (v * 31 + row_number() OVER (PARTITION BY k1 ORDER BY v, id)) % 800000 AS v) FROM s0);
-- s2, s3 and s4 likewise
CREATE TABLE inv AS
SELECT next_number('INV', row_number() OVER (ORDER BY cust)) AS no, cust, total, n
FROM (SELECT cust, sum(v)::BIGINT AS total, count(*) AS n FROM s4 GROUP BY cust);
```

**The meter** adds up the user and system time of all worker processes, the killed ones included, from `/proc` every 0.1 s. The fault strikes when `/v1/runs/KEY/detail`, asked every 0.2 s, shows 89% of the four costly stages' tasks finished.
A night's ratio is its processor time at publication over that at the fault. *Redone* is that ratio over a calm night's, less one: 320.3 / 234.7 / 1.085 gives 26%. Several nights follow each other on one cluster.

| Schedule | What is done. To kill is to send SIGKILL, and a replaced worker has a new name, address and folder. |
|---|---|
| The leader and all workers, or two | They are killed together. The workers are replaced at once, and the coordinator starts again. |
| All nodes | All are killed, and start again with their folders. |
| A deadline | It is set to 87% of the last calm night's time. The key is submitted again when it has failed. Redone is both submissions' processor time over a calm night's, less one. |
| The store is away | MinIO and all coordinators are killed, and the coordinators start again. MinIO starts 36 s after one of them leads. |
| One coordinator gone | One is killed for the rest of the night. A second later a follower is killed and started, and the time runs from that start until there is a leader. |
| Notice | The night has one view of weight 14,000, and the workers have `--notice 120s`. One gets SIGTERM in the first 8 s of a costly task, and is replaced when it has left. |
| One of 40 tables | Each table sums its own file of 50,000 rows into 100 numbered customers, with hashing of weight 3,000, and has a check for negative totals. One file has a large negative value, or text that is no number. It is mended, and the key is submitted again. |

## First measurements

[The later table](#every-schedule-with-checkpoints-on-s3) has the current figures of the schedules.

The night has four exchanges with twelve costly tasks behind each, on four workers of one core, which also ran the coordinators. The machine's load was 30 to 150 on 32 cores, and the same work took
237 to 314 CPU s up to the fault. So each night is its own yardstick: *redone* is the workers' processor time, new processes included, over what they had used at 89%, beside the same ratio of a calm night (1.07, from one run).
Every published night had DuckDB's rows.

| At 89% | 0.15.0 | Redone in each run | Target |
|---|---|---|---|
| Every worker is destroyed with its disk, and the leader is killed | 93% | 28%, 25%, 22% | 25% |
| All nodes are killed, and start again | 101% | 35%, 27%, 32% | 25% |
| The leader and two of four workers are lost | 46% | 13%, 13%, 16% | 15% |
| The run is cancelled, and its key is submitted again | All tasks, after a deadline | 5% | 15% |

**The loss of power misses its target, and the other two losses are at theirs.** With all workers gone, only 5 or 6 of the 48 costly tasks were computed after the fault, where 5 were left. Most of the rest is the new processes: in one run the first task of each took 15 to 21 s,
and the next 7 s. A cancellation stood in for the deadline, since it can be timed. Both end a run by the same path.

| One of 40 tables, once each | First submission | Second | Calm night |
|---|---|---|---|
| Fails its check | 59.2 CPU s | 6.6 | 68.7 |
| Has a bad value | 68.2 | 4.8 | 68.7 |

So the second submission costs 7 to 10% of a night, where 0.15.0 took 74 to 98%. The search for failing checks after the bad value made seven more plans, which found the same stages stored.

**The calm night** stored 73 MB, and the simulator gives it under 1% more time. On real workers the cost was lost in the noise, and is not measured. The main job of 40 million events from a slow store fetched 2,019 MB and stored 56.4 MB
of rows. All else on the shelf, checkpoints, facts and tallies, was 0.23 MB in 17 objects. So its first exchange is not stored twice.

## Two gaps that were closed

**Streamed edges.** A plan for one worker streams its early edges, by estimates that can be fifty times too low, and a streamed block was forgotten before anyone could store it. Pricing the modes again during the run would need a new order, and would come after the first tasks.
So the producer decides: a task that took a second or more and made under 4 MB a second keeps its blocks, and says that it is whole. That is the price of a checkpoint at the store's assumed speed. It is shown only in the simulator.

**A look during an outage** finds nothing, as on an empty shelf. A run whose first look found nothing now looks once more when its own first upload has succeeded.

## Every schedule, with checkpoints on S3

The same night on four workers of one core, with the warehouse and the shelf on MinIO, at a load of 65 to 160. The build had both changes. Redone is reckoned as above, against a calm ratio of 1.085 from two runs. Every published night had DuckDB's rows.
The *short* night has a quarter of the work in each task, and takes 69 CPU s.

| Schedule | Three runs | Target | |
|---|---|---|---|
| All workers and the leader | 26%, 28%, 26% | 25% | **Missed** |
| All nodes | 29%, 36%, 27% | 25% | **Missed** |
| The leader and two workers | 10%, 10%, 10% | 15% | Met |
| A real deadline, at 92%, 83% and 79% of the short night | 7%, 9%, 4% | 15% | Met. Five more nights met their deadlines. |
| One of 40 tables fails its check: the second submission over the first | 8%, 7%, 5% | 10% | Met |
| The coordinators restart, and the store is away for 36 s (short) | No task again | Nothing | Met. Waiting and up to two copies of tasks took 5 or 6 CPU s. |
| One coordinator gone and a second restarted (short) | Answers after 26, 24 and 25 s; 3%, 7%, 16% | A minute | Met. In the third the leader was the one that went. |
| 120 s of notice, in a task of 40 s or more (three drains in one night, on a folder) | Left after 48, 58 and 49 s; nothing redone | Nothing | Met |

**The two misses are new processes.** With all workers gone, four new JVMs took 17 to 20% of a night outside their tasks, over two thirds of that in the compilers. The tasks that were running are most of the rest, and a copy of the last task on a cold worker up to 2%, or once 5%.
After a loss of power the workers also warm up while they wait for a leader. Nothing was changed for these. [Compiling less](what-to-compile.md) moves that time into the main job's first run, the warm-up uses cores that would idle, and a copy trades processor time for seconds.
The cost is 11 to 14 CPU s for each process, so it would be 2% of a night ten times as long (arithmetic).

The calm night was compared with the same build whose leader was patched to store and find no checkpoint. The two did not run in turn, but one series after the other.

| | With checkpoints | Without |
|---|---|---|
| The main job of 80 million events from the slow store, a first run and three more, seconds | 22.9; 15.3, 15.6, 16.1 | 26.1; 16.7, 16.5, 15.7 |
| Its workers' CPU s | 45.1; 23.9, 27.2, 24.8 | 48.0; 26.9, 27.0, 25.9 |
| Its PUTs and listings in later runs | 140 to 144; 55 to 67 | 118; 35 to 42 |
| The short night on warm workers, CPU s | 68.8, 68.6, 69.0, 63.0, and on another cluster 72.7, 71.2, 75.3 | 69.2, 68.1, 69.5 |

So the main job loses nothing that can be seen, beyond some 25 small writes and 20 listings. The short night's mean is 1% higher, but its clusters differ by more than the 5% that are allowed. Its uploading threads took 0.7 CPU s a night.

In one run the leader changed again, 14 s after the fault. The run did no more work than the others, but `redone_seconds` said 144 where they said 4 and 6, and `explain --analyze` showed most restored tasks as not reused.
An inventory did not say that a finished attempt only restored, so the third leader could not count what it had spared. Now every result says whether it was `reused`, also one that a witness remembers,
and a stored attempt is credited to each task that no attempt has computed. In `CheckpointsTest`, one change of leader gives 9.2 s and 42 reused tasks. A second gave 72.5 s, and now gives 8.4 s and the same 42.
The figure is a little low, probably because the third leader credits all of a stored attempt of which the first one's tally had only a part. The mend was not run on real workers.

## Wrong guesses

- The first night on real workers redid 102%, with right rows. A name could not yet hold a file's format, and a look that fails is only a miss. Safety hid the bug, so the tests of faults assert that tasks were reused.
- I first counted running attempts in the tallies that workers keep. Those are sent only when an attempt ends, so the times were stale, and a test's exact count changed.

## Left

- Edge modes are still priced from estimates. A stage of many quick tasks on a streamed edge cannot be stored, however costly the stages before it were.
- Tasks that number or write run again. So does costly work in their stage, unless an aggregate ends it.
- Notes are by key. Another key finds stored stages only if it happens to get the same tasks. One changed file renames every stage behind its source.
- A worker that is asked for a task of which one edge has been freed stores nothing of it.
- Nothing was tried on real machines, or with more than four workers that store at once.
