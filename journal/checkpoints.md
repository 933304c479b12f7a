# Checkpoints: finished tasks outlive their workers and their run

[The design](stored-work.md#blocks-and-results) came first. This says where building went another way, and what was measured.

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

`Seeds 0 1400 auto stored`, in two parts, kept every promise: 53,609 faults, 4,343 keys published and 11,613 tasks restored. Ten thousand seeds have not been run.

The mutant gives names to the readers of a choice, and loses everything when 7 of 12 have finished. The digests then restart the run, and its output is right. With the digests blinded as well,
the checker reports that the published output differs from the reference. `CheckpointsTest` keeps both.

## Measured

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

## Wrong guesses

- The first night on real workers redid 102%, with right rows. A name could not yet hold a file's format, and a look that fails is only a miss. Safety hid the bug, so the tests of faults assert that tasks were reused.
- I first counted running attempts in the tallies that workers keep. Those are sent only when an attempt ends, so the times were stale, and a test's exact count changed.

## Left

- Edge modes are still priced from estimates, before the run, and a streamed edge cannot be stored. Planned for one worker, the night above streamed its first two edges.
- Tasks that number or write run again. So does costly work in their stage, unless an aggregate ends it.
- Notes are by key. Another key finds stored stages only if it happens to get the same tasks. One changed file renames every stage behind its source.
- A worker that is asked for a task of which one edge has been freed stores nothing of it.
- A run that goes on does not look again after a look that the store's outage left empty.
- Nothing was tried on real machines, or with more than four workers that store at once.
