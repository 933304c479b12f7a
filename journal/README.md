# The journal

Each entry is one decision: the problem, the options with their numbers, and why one was chosen. An entry tells what was true when it was
written, so take today's behaviour from [the manual](../docs). [`bugs/`](bugs) has an entry for each bug that taught something, named by its symptom.

## The whole

- [The first version, and how the work is divided](first-version.md)
- [The front end: DuckDB binds, we lower](front-end.md)
- [The kernel: who runs a task's rows](kernel.md)
- [The ledger as the catalog of `published/`](catalog.md)
- [The ledger logs decisions, not requests](ledger-logs-decisions.md)
- [The commit as one state machine](commit-machine.md)
- [Publication](publication.md)
- [What the simulator found, and what it could not](simulator.md)
- [The leader's decisions about whole runs](director.md)
- [No circles between packages](no-circles.md)

## SQL and its values

- [Exact cents](exact-cents.md)
- [Fractions in the bound plan](fractions-in-the-plan.md)
- [Functions of time where the clocks change](changes-of-offset.md)
- [Binding in a process of its own](binding-in-a-process.md)
- [Keeping DuckDB's wrong answers out](duckdb-faults.md)
- [Comparing every function with DuckDB 1.5.1](every-function.md)
- [Casts that DuckDB computes while it binds](folded-casts.md)
- [Sums of DOUBLE over large inputs](float-sums.md)
- [Ties](ties.md)
- [What a table's types become in its files, and what else SQL lost in silence](published-types.md)
- [The check for gaps judges the data](gaps-judged-by-data.md)
- [Reporting every failing check](all-failing-checks.md)
- [The wrong answers that 0.16.0 left](the-last-wrong-answers.md)
- [The wrong answers that 0.17.0 left, and what ending them all cost](wrong-answers-in-the-end.md)
- [Named checks, warnings and stored timelines](named-checks.md)
- [A query is a trial](queries.md)

## Planning

- [Cutting and sizing stages](stages.md)
- [Estimates from 16,384 rows](estimates.md)
- [When a filter may move](filter-legality.md)
- [Reduce by key](reduce-by-key.md)
- [The hard night at scale: a Bloom filter that stays small](small-sieves.md)
- [Move rows once, and derive small values](move-rows-once.md)
- [Spread windows](spread-windows.md)
- [Medians and quantiles of a large group](quantiles.md)
- [A revision is a new execution that inherits](revised-plans.md)
- [What the edge modes cost](edge-modes.md)
- [Edge prices](edge-prices.md)
- [Prices from measurements](measured-costs.md)
- [Prices that know of spare copies](prices-with-spare-copies.md)
- [Planning that ends](bounded-planning.md)
- [Fewer tasks and blocks on large clusters](large-clusters.md)
- [Each rule off in turn](rules-off.md)

## Input

- [One interface for a file format, and one object for a source](format-seam.md)
- [Pinning input, and files that differ](pinned-input.md)
- [One listing for a run](one-listing.md)
- [Which folders are a night's input](choosing-folders.md)
- [Input is declared, equal or refused](input-declared-or-equal.md)
- [Input without the sender's list](input-without-a-list.md)
- [Copies that missed the survey, and attempts that go with their workers](late-copies.md)
- [Reading from several places](mounts.md)
- [Many files, and a leader that opens none](many-files.md)
- [Input from S3](s3-input.md)
- [Exact Parquet and folders](exact-parquet.md)
- [An untyped Parquet column is a bare NULL](untyped-column-is-a-bare-null.md)
- [Reading CSV](csv-reader.md)
- [A pipeline that bills declares its CSV columns](declared-csv-columns.md)
- [Reading Iceberg tables](iceberg-scan.md)
- [Reading a bucket](reading-a-bucket.md)
- [JSON lines and Avro](json-and-avro.md)
- [Leaving files out](leaving-files-out.md)
- [Checks that read the pinned version](checks-read-the-pinned-version.md)
- [The bounds of the guards on input](bounds-of-the-guards.md)
- [Guesses in text files that no budget or sample decides](guesses-in-text-files.md)
- [What was listed is billed, excluded or refused](listed-is-billed-or-refused.md)
- [Stored rows and facts, as built](stored-rows.md)
- [Preparing](preparing.md)
- [Preparing without pauses](preparing-without-pauses.md)
- [Is anything slower in 0.20.0?](no-slower-0.20.0.md)
- [The hard night, prepared](piles.md)
- [What is left of a close on the slow store](what-is-left-of-a-close.md)
- [Rows stored by partition, and an early dedup](rows-by-partition.md)
- [What storing costs a run](price-of-storing.md)
- [Why the cached night became slower](cached-night-of-0.17.0.md)
- [Large workers, rooflines and many files on a quiet machine](targets-of-a-bucket.md)
- [A slot's next task fetches while it computes](fetching-ahead.md)
- [Regrouped rows: each task of the dedup fetches its own slice](slices.md)
- [Late files in few, large requests](late-files.md)
- [The bytes that a close read beyond its own count](bytes-beyond-the-count.md)

## Scans and operators

- [Reading Parquet](parquet-reader.md)
- [The scan task, step by step](scan-task.md)
- [The scan in pieces that fit the cache](scan-in-pieces.md)
- [Filters on codes, sorted keys, and how near Snappy is to its limit](filters-on-codes.md)
- [Snappy with vectors, and why not sparsely](sparse-snappy.md)
- [Planes, and four ways to fuse that lost](planes.md)
- [Scanning CSV quickly](csv-speed.md)
- [After the scan: columns that are made late](after-the-scan.md)
- [The cores of a close](cores-of-a-close.md)
- [After the scan: fewer passes, and no new memory](fewer-passes.md)
- [The slow operators](java-operators.md)
- [Dedup and sort in Java](dedup-and-sort.md)
- [A dedup on 15,000 short pages](short-pages.md)
- [Fold on arrival](fold-on-arrival.md)
- [Storing a task's files](storing-files.md)
- [Wide rows, and five slow plans](wide-rows.md)
- [What fills a small worker's heap](small-heaps.md)
- [Work larger than memory, measured at size](larger-than-memory.md)

## The exchange and recovery

- [Stored work: one shelf for preparing, reuse and resuming](stored-work.md)
- [Pages and routing](pages.md)
- [Push to homes, pull what is missing](push-and-pull.md)
- [A two-hop grid for the exchange](grid.md)
- [Cheap messages](cheap-messages.md)
- [One estimate and a few policies](scheduler-policies.md)
- [Failure detection and copies](failure-detection.md)
- [Machines that are slow for a second](slow-machines.md)
- [Tails: who waits for the slowest](tails.md)
- [Blame from the whole graph of links](cut-links.md)
- [A lost choice revokes only its readers](lost-choices.md)
- [Spare copies in a run that keeps losing workers](spare-copies.md)
- [A leader that is lost together with a worker](witnesses.md)
- [The roster grows, and homes follow it](growing-roster.md)
- [Draining, zones, and edges behind durable ones](drain-and-zones.md)
- [Late uploads](late-uploads.md)
- [The leader and a slow, paused or lost store machine](leader-and-a-slow-store.md)
- [A run waits until its deadline](waiting.md)
- [One patience under any leader](one-patience.md)
- [Writing a large edge once](write-once.md)
- [Checkpoints](checkpoints.md)
- [A close keeps its dedup](keeping-the-dedup.md)
- [Homes by pace](homes-by-pace.md)
- [A link sends its blocks in the order of need](order-of-sending.md)
- [Where the worst close loses its seconds](worst-close.md)
- [The worst night at full size, in the simulator](worst-night-in-the-model.md)

## Admission

- [A straight admission](straight-admission.md)
- [Admission and publication on many machines](admission.md)
- [Admission and the client, off the critical path](quick-admission.md)
- [Bounded admission](bounded-admission.md)
- [Room for files in the leader's heap](room-for-files.md)
- [Admitting while the workers start](head-of-a-night.md)
- [The serial parts of a close](serial-parts.md)
- [Priorities](priorities.md)
- [A lane for small runs](a-lane-for-small-runs.md)
- [Trials](trials.md)
- [The differences of two runs](differences.md)
- [How a client follows the leader](client-failover.md)
- [Roles and roots](roles-and-roots.md)
- [Named tokens, one address, and the record of a run](tokens-and-one-address.md)

## The ledger and the warehouse

- [The Raft library, and its settings](raft-library.md)
- [The restart gate](restart-gate.md)
- [One entry for a round, one verdict for each item](batched-verdicts.md)
- [Answers that outlast a leader, and outcomes that outlast the ledger](recorded-outcomes.md)
- [The warehouse's identity, and the fence](warehouse-identity.md)
- [The client remembers its last numbers](client-remembers-numbers.md)
- [The notes count only in the lineage that they were compared with](notes-at-admission.md)
- [Refusing what the ledger cannot know](refusing-what-is-in-doubt.md)
- [A void run leaves no gap](void-without-a-gap.md)
- [Which runs may pass a commit that cannot appear](passing-a-stuck-run.md)
- [Idle workers check every byte, and `output` goes by versions](checking-published-bytes.md)
- [The Iceberg catalog: where its snapshots are kept](iceberg-catalog.md)
- [What the ledger cannot mend, and why](limits-of-the-ledger.md)
- [The warehouse as a witness](warehouse-as-witness.md)
- [Shared rounds](shared-rounds.md)
- [Projects](projects.md)
- [A series that has gone on across a project's border](continued-series.md)
- [No project uses up another's limits](limits-of-projects.md)

## Billing once

- [Billing once by declaration: the ledger's part](billed-once.md)
- [An index is ordinary SQL, and an adoption is an ordinary run](index-execution.md)
- [Claims are sorted, and a join with them is a lookup](sorted-claims.md)
- [The instant is a drawn value](the-instant-is-drawn.md)
- [Only an operator says which runs are a pipeline's own](named-adoption.md)
- [A pipeline's pattern of keys is its name](a-pattern-is-a-name.md)
- [Where claims meet faults](claims-under-faults.md)
- [A night does not open the nights behind it](long-history.md)
- [Tables that were computed from a replaced night](stale-tables.md)
- [Stale tables by one rule](stale-by-one-rule.md)
- [What billing once cannot mend](limits-of-billing-once.md)

## In and out

- [Extracting PostgreSQL tables](extract.md)
- [Delivering a run](deliver.md)
- [Partitioned output](partitioned-output.md)

## Starting quickly

- [Start-up: the JVM's cache and the rehearsal](start-up.md)
- [The cluster's start](cluster-start.md)
- [From a restart or an election to the next task](cold-restart.md)
- [What a new worker compiles](what-to-compile.md)
- [The fixed cost of a run](fixed-cost.md)
- [One core of 500](one-core.md)
- [Four workers on one core, and the network's thread](four-workers-a-core.md)
- [The collector and the start of a large worker](large-workers.md)

## Testing

- [The tests side by side](ci-side-by-side.md)
- [Faults on real processes](fault-harness.md)
- [Mishaps are a trial of their own](random-mishaps.md)
- [Finding wrong answers](fuzzing.md)
- [Checking a result that no machine can hold](sharded-check.md)
- [Checking billing once: stories, a model and old clusters](billing-stories.md)
- [The changelog's steps, run as a user would](upgrade-steps.md)
- [Races in the acceptance tests](races-in-acceptance-tests.md)
- [Tests that depend on timing](tests-that-depend-on-timing.md)

## Measurements

- [Speed of the settlement job](speed.md)
- [Where the night's time goes after streaming](night-roofline.md)
- [The night's roofline in 0.12.0](final-roofline.md)
- [Before the full night: a proof on processes, and one worker's share](before-the-full-night.md)
- [The full night on real machines](full-night.md)
- [Scale: what broke at each size](scale.md)
- [Releases 0.2.0 and 0.4.0 on real machines](earlier-clusters.md)
- [The tails and the store on 132 machines](tails-on-132.md)
- [The worst night on 132 machines](worst-night-on-132.md)
- [The two fault schedules that missed on 468 workers](two-misses-on-468.md)
- [TPC-H: where the time of ordinary queries went](tpch.md)
- [TPC-H beside one DuckDB: samples, key bits and clustered keys](short-queries.md)
- [Twenty reports that nothing was tuned for](star-reports.md)
- [Making ordinary reports quick](tuning-reports.md)
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)
- [Where the time goes, from a bucket](where-the-time-goes.md)
- [A quarter of the night, on real machines](quarter-night.md)
- [The proof at full size](the-proof.md)
- [The close of 0.20.0 at full size](close-of-0.20.0.md)

## Checks of releases

- [The checks of 0.7.0](checks-of-0.7.0.md)
- [The checks of 0.8.0](checks-of-0.8.0.md)
- [The checks of 0.9.0](checks-of-0.9.0.md)
- [Checks of the changes for 0.10.0](checks-of-0.10.0.md)
- [Checks of the changes for 0.11.0](checks-of-0.11.0.md)
- [Checks of the changes for 0.12.0](checks-of-0.12.0.md)
- [The checks of 0.13.0](checks-of-0.13.0.md)
- [The checks of 0.14.0](checks-of-0.14.0.md)
- [The checks of 0.15.0](checks-of-0.15.0.md)
- [The checks of 0.16.0](checks-of-0.16.0.md)
- [Checks of keys and skips in 0.16.0](checks-of-bills-in-0.16.0.md)
- [Checks of the rules for files in 0.16.0](checks-of-files-in-0.16.0.md)
- [Checks of remembered numbers and stale tables in 0.16.0](checks-of-numbers-in-0.16.0.md)
- [Checks of crashes, hangs and long queues](checks-of-running.md)
- [Checks of SQL and Iceberg in 0.13.0](checks-of-sql-and-iceberg-in-0.13.0.md)
- [The ledger's checks](checks-of-the-ledger.md)
- [Checks of exact cents, time and column names in 0.16.0](checks-of-values-in-0.16.0.md)
- [The promises of 0.11.0, checked from outside](promises-of-0.11.0.md)
- [The promises of 0.12.0, checked from outside](promises-of-0.12.0.md)
- [The base for the fixes](base-for-the-fixes.md)
- [What became of the faults that 0.9.0 did not list](faults-of-0.9.0.md)
- [A hunt for wrong rows at full size](hunt-for-wrong-rows.md)
- [A team's week, played again](second-week.md)
- [Second readings of changed fault tests](second-readings-for-0.12.0.md)
- [Second readings of the tests that changed in 0.20.0](second-readings-for-0.20.0.md)
- [What stays open in the input, and the checks of 0.13.0](limits-of-input.md)
- [The checks of 0.17.0](checks-of-0.17.0.md)
- [An independent check of 0.17.0](independent-check-of-0.17.0.md)
- [An independent check of 0.18.0](independent-check-of-0.18.0.md)
- [The checks of 0.18.0](checks-of-0.18.0.md)
- [The checks of 0.19.0](checks-of-0.19.0.md), which link to those of each group of fixes

## Overturned

| Entry | What stands in its place |
|---|---|
| [What makes a night the same](same-night.md) | [Billing once by declaration: the ledger's part](billed-once.md) |
| [A backfill holds tonight's run, even on another series](open-numbering-runs-go-one-at-a-time.md) | [Priorities](priorities.md) |
| [Limits of the ledger and the warehouse, and why they stay](ledger-limits.md) | [A void run leaves no gap](void-without-a-gap.md) |
| [What a skip covers](scope-of-a-skip.md) | [A pipeline's pattern of keys is its name](a-pattern-is-a-name.md) |
