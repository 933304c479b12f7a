# Checking a result that no machine can hold

## The problem

The reference run needs the whole night on one machine, and 30 billion events are 1.6 TB. The machines that hold such a
night have one core and 4 GiB each, and share only an object store that moves about 1.5 GB/s in all and is slow at small
requests. That is 3 MB/s for each of 500 machines, so the store is the limit and the cores are not. The check should take
about 4 minutes for a night and under 1 for each run, and must not share the engine's mistakes.

## The design

Only the chosen design was built. The figures for the other options are arithmetic, for 500 machines.

| Question | Chosen | Not chosen |
|---|---|---|
| How do events meet their copies? | One object for each sender, which holds a Parquet file for each of 100 reducers: 500 objects and 50,000 range reads | 500 reducers need 250,000 reads. Two hops need few, but move the 42 GB twice. |
| How do customers get tiers and totals? | Lines stay on their reducer. Sums for each customer go to 25 owners and on to one leader. | A second shuffle of 1.3 billion lines by customer, where one core gets the largest customer's 58 million. |
| How is `line_no` known? | It is not computed. The run's own numbers are checked for being 1 to n and in order. | That same second shuffle. |
| How do shards wait? | The leader polls each sender's small index, and the others poll one object. | Listing a folder from every machine, or one command for each wait. |
| How does one expectation serve many runs? | Numbers are moved back by the manifest's starts before they are hashed. | Leaving numbers out of the checksum, which would miss two that are swapped. |

"1 to n, each once" needs no sort either. The sum of h(k) - h(k - 1) over the numbers k collapses to h(n) - h(0) only if
they are exactly 1 to n, and such sums add up over shards. Series and line numbers are both checked so.

On the hard night an event of any type can displace a delivery. Sending every event's key would be about 500 GB. Only
events on a leg that carries money somewhere can matter, so the shards first agree on those legs, which took 1.3 s.
That leaves three times the usual bytes (about 860 MB against 280 at 200 million events).

## Measurements

One thread a shard and a folder as the store. The first three rows are from a busy 32-core machine.

| Case | Scan and send | Steps [1], [4], [5] | Whole `expect` |
|---|---|---|---|
| 200 million events, 4 shards, 1 reducer | 13 s | 17 s | 47 s |
| The same, hard, 5 shards | 33 s | 38 s | about 83 s |
| One shard in all roles: 14 million rows and 6 million customers, as a reducer and the leader have at 30 billion | | 42 s | 158 s, 1.4 GB resident |
| 1 billion events, 16 shards, beside another 16 | 16 to 19 s | 7 s | 33 s |

From the third row and the store's speed, 500 machines should need a little over 3 minutes. That is an estimate.

At 1 billion events the audit gave "right" both for the reference's output (43,477,165 lines) and for Reckon's second run
of that night, whose series start elsewhere. That reference was the pipeline with the filter on `event_type` applied
first, which is equal to the pipeline as written because `event_type` is in the first dedup's key.
`AuditTest` plants 15 faults in the tables (lost, repeated and changed rows, gaps, swapped numbers, a wrong type) and two in
the manifest's series, and each is caught.

## Shards that fail

At 318 machines, twenty shards asked for the bucket a moment before it was made, and ended. They could not leave word in a
store that was not there, so the others waited until they were stopped. Repeating meant a new attempt for all.

| Question | Chosen | Not chosen |
|---|---|---|
| A store that is not ready | Every request waits for it | Waiting only at the start: a thousand uploads at once can overload it later |
| A shard that never reaches the store | Whoever waits for it looks for its mark of joining after 120 s | Heartbeats, which would also show a killed shard, but cost a synced write from every shard every few seconds |
| Running one shard again | It skips what the store already has from it. Events are deleted only at the end | Sending again, which would replace an object whose bounds the reducers already hold |
| A notice of failure that is out of date | One for each shard, which that shard deletes when it returns; the others give it 20 s | One notice for all: the first to return would delete the news of the second |

Keeping sent files risks a verdict from old ones. So the meeting's place names the night and the options, a folder of tables
is known by its files' times, and a finished meeting is refused.

Nothing grew with shards squared, since reducers are capped. Three things grew with shards, and were cut: a check sent three
objects a shard and now sends one; on the hard night 1,000 shards would each have polled more than once a second, and now
pause 3 ms for each that waits; and the holder of the customers sorted them before its scan, for which everybody waits.
None of the three was timed at scale.

The trial: the hard night at 80 million events, 8 shards and 4 reducers on 4 cores. The shards started 25 s before MinIO
and 35 s before the bucket, and one reducer was killed after step [5] and started again alone. All had ended 21 s after the
bucket appeared. Three shards then found the exact reference's output right (3,005,140 lines). A larger night did not fit the disk.

## What went wrong

- The first hard-night reducer (4240f46) found rivals by a semi join of the wide rows on shipment and leg. It took 78 s at
  200 million events. At 1 billion, with 32 shards on one disk, the spills filled it. Joining on a
  table of key hashes takes 38 s and 2 GB. The hard night was not tried again at 1 billion, so it is proven only at 200 million.
- The first comparison with `run --json` compared JSON trees, and called a right run wrong: the client says `new`
  where the manifest says `created`. Only a trial with a real cluster's output showed it.
- A check is as parallel as the run's files. The reference writes its lines as one file, which took one shard 47 s.
  Reckon's 48 files of lines took 16 shards 4 s.

## Its cost before 0.2.0

At `8312f94` on an otherwise idle 32-core AMD EPYC (Zen 3), with a folder as the store and one thread a shard. Each was timed once:

| Night | Command | Shards | Seconds |
|---|---|---|---|
| 1 billion events | `expect` | 16 | 34 |
| 1 billion events | `check` of a run of Reckon | 16 | 5 |
| 1 billion events | `check` of the reference's output, whose lines are one file | 16 | 47 |
| The hard night, 200 million | `expect` | 16 | 20 |
| The hard night, 200 million | `check` of the reference's output | 16 | 7 |

`expect` sent 1.6 bytes through the store for each event of the night, and 4.8 for the hard night.
[The journal](sharded-check.md) has earlier trials of its size: 2 GB of disk for a reducer with the rows of 200 million
events of the hard night, and 1.4 GB of memory for a shard with 14 million rows and 6 million customers.

With N shards and R reducers, `expect` makes N × R range reads, about 8 N other requests, and polls. `check` makes about
6 N requests for a run, besides reading it. These counts are from the code; the most shards that have run together are 500.
On one-core machines `expect` then took about 5 minutes, with the wait for the last share, and `check` 10 to 15 s a run.

## The audit in 0.17.0

`reckon reference` needs the whole night on one machine. `reckon audit` checks the settlement example on as many
machines as hold the night. It runs stock DuckDB in shards, and uses none of Reckon's plans, operators, readers or
exchange. Its SQL is in [examples/settlement/audit](../examples/settlement/audit).

### Commands

Start each command on all N machines at about the same time, with I from 0 to N - 1. The shards wait for each other
through `--store`, an `s3://` address or a shared folder. Each night, and its hard variant, needs a store of its own.

```sh
# Once for a night, with the --events, --day and --share that `reckon generate` was given. No cluster is needed.
reckon audit expect --input DIR --events 3e10 --day 2027-01-04 --share I/N --store s3://night/audit/main

# For any runs of that night, on any number of machines. No input is needed.
reckon audit check --share I/N --store s3://night/audit/main \
  --warehouse s3://night/warehouse --key K1 K2 --run-json k1.json k2.json
```

Shard 0 prints a verdict for each run, as a line of JSON with `--json`, and exits with 1 if one is wrong. `expect` leaves
one small file, `expected-1.parquet`, which holds for that night on any cluster and can be copied to another store.

| Option | Meaning |
|---|---|
| `--input DIR` | Without it, `expect` takes the rows from the generator's SQL, so that a night in a bucket needs no copy. |
| `--hard` | `expect` for the hard night, whose first dedup ignores `event_type` |
| `--reducers N` | At most N shards receive events (100). The store gets one request for each shard and reducer. |
| `--run-json FILE...` | What `run --json` printed, for each key. Shard 0 compares its series with the manifest's. |
| `--tables DIR` | Checks a folder of tables whose series start at 1, such as `reckon reference` writes |
| `--attempt N` | Raise it on all shards to repeat a command that has finished, or to use nothing of one that has not. |
| `--memory SIZE`, `--dir DIR` | DuckDB's memory (1g), and where a shard keeps temporary files |

### When something fails

| What | The shards wait | Option |
|---|---|---|
| The store is down, is overloaded or lacks the bucket | 120 s for each request | `--start-wait` |
| A shard has not started, or has other options | 120 s, then name it | `--start-wait` |
| A shard fails | 20 s for it to be started again, then end with its error | `--rerun-wait` |
| A shard is killed, or its machine is lost | until 1,800 s after their start, and print whom they wait for | `--wait` |

Start a failed or killed shard again with the same command, alone while the others wait, or with them if they have
ended. It keeps what it had sent. A shard of `expect` can move to another machine once `reckon generate --share I/N
--copies 1` has written its files there.

### What is checked

| Finding | How |
|---|---|
| Rows and checksum of each of the seven tables | The sum of a 64-bit hash of every row. Each series is first moved back by the start that the run's manifest gives, so one expectation serves every run of the night. Column names and types must match. |
| Line numbers | Each invoice has the lines 1 to `line_count`, and no line sorts before the one above it. `line_no` is checked in this way, and not by the table's checksum. |
| Series | Each has every number from the manifest's first to its last, once. |
| Events | Lines, credited claims, rows in suspense and the events superseded in steps [4] and [5] of `settlement.sql` add up to the day's deliveries, surcharges and claims. |

### Cost

At `8312f94`, 16 shards on an idle 32-core AMD EPYC (Zen 3) took 34 s for `expect` and 5 s for `check` of a billion events, each timed once.
On 500 one-core machines `expect` took about 5 minutes, and `check` 10 to 15 s a run. `expect` sends 1.6 bytes through the store for each event,
and 4.8 for the hard night. The journal has its memory, disk and requests.

The audit's SQL agrees with the reference run at 200 million events on both nights, and at 1 billion on the usual one. The
hard night is not proven above 200 million, nor through an object store above 80 million (MinIO, 8 shards).

### Limits

- It knows one pipeline, and nights in Parquet with the file names of `reckon generate`.
- The checksums use DuckDB's `hash`, so `expect` and `check` must run the same release. They catch accidents, not forgery.
- It reads the files of the run's manifest, as `published/` does, and ignores any that someone has put beside them.
- It does not check that a run starts where the one before it ended.
- `expect` refuses a night in which one shipment has two surcharges of different amounts at the same instant.
  Their order depends on `leg`, which `invoice_lines` does not show. Generated nights have none.
- `check` leaves its working files in the store, about 13 bytes for each invoice.
