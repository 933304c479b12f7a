# Cutting and sizing stages

## The problem

A pipeline is a graph, not a tree: the settlement job's deliveries feed totals that are joined back to the deliveries.
Cutting a tree at its exchanges, as query engines do, either stores every shared step or computes it twice.

## Cutting

Operators are placed one by one on a graph, with exchanges where a distribution is missing, and grouped afterwards. Each
operator joins the stage of its input unless that stage would then wait for itself. That one rule has three results that
would otherwise each need code:

- The readers of a shared step run in its stage. One stage does three dedups, two joins and four partial aggregates.
- Rows are held back as late as possible, so after their filters: the surcharges wait for the ranks, not all billable events.
- Samples, cuts, offsets and hot keys need no stage logic. They are more nodes.

One exception: a single task that scans, or that others wait for, is not made to wait longer. Otherwise the scan of the
customers would join the stage that waits for all events.

A union is a list of parts that stay on their own tasks until an exchange is needed anyway.

## Sizing

The settlement job on 200 million events, in one process on 8 cores of a busy AMD EPYC, three warm runs each:

| Partitions a slot | Tasks | Task-seconds after the scan | Slowest task of the lines | Whole run |
|---|---|---|---|---|
| 1 | 156 | 16.9 to 19.6 | 0.44 to 0.60 s | 5.4 to 6.5 s |
| 3 | 201 | 15.9 to 17.5 | 0.16 to 0.18 s | 5.3 to 5.7 s |
| 8 | 386 | 16.2 to 18.5 | 0.06 s | 4.8 to 5.6 s |

The work is the same within the noise, so the choice rests on other things: a lost or slow task should be small, and
blocks grow with producers times partitions. Three a slot it is, and two from 100 slots, which is not measured.

Memory overrides both. The naive plan on 200 million events with 1 GB for each of four workers gets 2,090 tasks, and
passes in 66 s.

**Low estimates.** An early estimate of the hard night applied one filter twice, and expected 462,000 lines for 8
million. The last stage got 3 tasks of up to 2.5 million rows, the slowest taking 0.73 s instead of 0.16. Too many tasks
cost milliseconds and too few cost minutes, so stages are now sized by the geometric mean of the estimate and the count
without filters. The night of 1 million events still takes 11 tasks.

**Bytes.** The first estimate of the main exchange was 1.2 GB, and pages carried 287 MB. That made partitioned joins and
durable edges look three to four times too dear, so wire bytes are now taken as 0.35 of the plain size.

**Broadcasts.** The first model had each producer send to all 500 workers, and put a scattering stage before even the
3,600 rates: eight such stages in the full night's plan. The exchange relays broadcasts down a tree, and priced that way
the night needs none. With that, and with the lines ranked before their join, its plan went from 49 stages and 24 waits
to 40 and 18.

**Files with holders.** Bundling files that share one holder would give the full night 5,000 scan tasks instead of 15,440.
But such a task can run on one machine only, and losing it would fail a run whose files all have two more copies. Files
share a task only if all their holders are the same.

## Planning time

Planning the full night took 0.46 s warm, nearly all of it in summing the rows of 15,447 files again for every estimate.
With that cached it takes about 60 ms on the busy machine, of which about 35 are placing and cutting.

## The planner's steps and sizes, as of 0.11.0

### From SQL to stages

```mermaid
flowchart TD
    sql["SQL file"] -->|Binder| bound["Typed operators, one step a statement"]
    subgraph rewriter ["Rewriter: what is computed"]
        meaning["Fix the meaning: break ties, isolate random values, check for gaps"]
        rules["Apply the rules: move filters, order joins, prune columns, add sieves"]
        meaning --> rules
    end
    subgraph stager ["StagePlanner: where it is computed"]
        place["Place each operator, with an exchange where rows must move"]
        cut["Cut the operators into stages of tasks"]
        rounds["Put agreements into rounds, and drop those that the input determines"]
        modes["Price each edge: stream, keep or durable"]
        place --> cut --> rounds --> modes
    end
    bound --> meaning
    rules --> place
    sample["File footers and a sample"] -. estimates .-> rules
    sample -. estimates .-> place
    modes -->|PlanChecker| plan["Stages, edges and rounds, recorded at admission"]
```

The meaning is fixed before any rule runs, which is why no rule and no estimate can change a result.

Only emitting waits. A dedup, an aggregate, a window's sort or a join's table that reads straight from an exchange *folds*
each block as it arrives, while the producers still run, in memory that running tasks leave free. A folded state is soft:
after a retry, a steal or a shortage of memory the task reads the same blocks itself. Operators that DuckDB runs, such as
ordered aggregates, take all their rows at once, although `explain` lists them among the folds.

### Stages

A shared step is computed once, and its readers run in its stage. If a reader must wait for something that depends on
that stage, as a join with the step's own totals does, its rows wait on their worker on a *forward* edge.
A task that writes hands on its blocks and frees its slot before its files are stored. A worker stores one large file a slot at a time.

| Work | Tasks |
|---|---|
| Scan | One for each 30 ms of work, up to ten a slot (fewer from 1,200 slots), and one for each 350,000 rows while slots are idle. Files on workers' disks share a task only if the same machines hold them. |
| After an exchange | One for each 125,000 rows, up to three a slot (two from 100 slots, one from 300), and no more than pay for their blocks and messages. More if a partition would pass a tenth of a slot's memory, as long as the blocks between two such stages, empty, would take at most 2% of the workers' memory. |
| Writing | Thinly spread rows are first gathered, from up to eight tasks into one, since each task writes a file. |
