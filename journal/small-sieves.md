# The hard night at scale: a Bloom filter that stays small

## The problem

On 132 real one-core workers with 7.9 billion events, 0.9.0 took 49 s for the hard night and 14.3 s for the main job. The target is twice.
[The filter of all passing keys](reduce-by-key.md) would have had 390 million, too many for a worker, so the planner chose that of the contested keys.

| Part | Seconds | What grew |
|---|---|---|
| Scans of the failing keys and of the passing rows | 19.3 | Every key is sent: 86 GB were shuffled in all, against 17.6 |
| Joining the keys, and the filter | 6.2 | 57 million probes a worker |
| The third scan | 7.4 | 57 million reads in a filter that no cache holds |
| The dedup | 8.0, against 2.0 | For 4 s the workers read their files once more, see below. A third more rows, and more of them rivals |
| Cutting ranges and moving the rows | 1.5 | The cuts could not be sampled ahead |

Three causes were not in the plan:

- Each scan read the whole of every file to hash it. Now [only one does](scan-in-pieces.md#the-unread-bytes).
- Scans of one file ran on different copies of it, so before the commit one holder had to show that it has all that the others read. That holder was chosen by the file's name.
  Now it is the one whose copy was read the most, and it reads again only the narrow scan's columns, a sixth of the file. With the first cause, these reads were 14% of all samples.
- The planner expected 19 million contested keys, where the generator's rules make about 100 million. So that filter also grows with the cluster, a quarter as fast.

## Options

This is a distributed intersection of 57 million keys a worker with 390 million. The bytes are a worker's, by arithmetic, beyond the main job's 130 MB.

| Option | MB | Verdict |
|---|---|---|
| The contested keys | 520, measured | Stays as the last resort |
| All passing keys, at 12 bits | 580 | Does not fit |
| The same at 6 bits, and the rows that pass in vain | 400 | Built, as one of the choices below |
| Sorted fingerprints of the failing keys, and the hits sent back to the task that has the rows | 100 to 250 | Does not grow with the cluster. Not built: it needs three scans, and an edge into a scan's own tasks |
| A cache-sized filter in front | | Not built. A bit for each of 390 million keys is 49 MB |
| **Look at each key column alone** | about 60 | Chosen |

A key of several columns often has one with few values, such as a leg, a step or a line number, and a filter often depends on it. That helps at both ends:

- **Values that no passing row has.** Each slice of the filter carries a set of 4,096 bits for each key column. If the set is sparse, it is a filter of its own, which
  a Parquet scan tests on packed dictionary codes. On the night 5 of 24 legs are left, so four fifths of the rows are never hashed or probed.
- **Values whose rows mostly pass.** Leg 0 has 85% of the passing keys and 6% of all rows. To list them costs every worker more than to let all those rows through.
  The planner takes the commonest values from its sample, and prices sparing them. That is a weighted Bloom filter with weights of 0 and 1.

`PassingKeys` also prices 4 to 12 bits a key, and leaves out of the first scan the terms that drop less than their columns cost, here the test of the day.
None of this can change a result, since any filter that passes more is right. `UpstreamSample` now samples through the filter that the keys passed.

**The gain depends on the data.** Where no key column says anything about the filter, only the choice of bits and the single hashing are left, and a large cluster
still sends every key.

## Figures

Plans and simulated nights are of the night of 200 million, with its rows and bytes multiplied to 60 million a worker.

| Workers | 8 | 16 | 32 | 132 | 500 | 1,000 |
|---|---|---|---|---|---|---|
| The filter, MB | 30 | 47 | 18 | 59 | 112 | 223 |
| Leg 0 is spared | no | no | yes | yes | yes | yes |

| | 0.9.0 | Now |
|---|---|---|
| Simulated on 132, the mean of two nights, before cuts were sampled ahead. The main job takes 21.1 s | 40.3 s | 25.3 s |
| 200 million on 4 workers of 2 slots, CPU s of a third run on a loaded machine, once each. No value is spared there | 69.4 | 50.0 |

Later, on 8 cores of that machine, the hard night took 10.6, 7.4 and 8.0 s beside the main job's 9.5, 6.5 and 5.8. **It has not been timed on real workers.**
The simulator knows only the estimates, which miss about a million rival rows a worker, so it flatters both. The plan with a spared value gave the reference's tables on 28 worker processes.

## Key bounds

The same header has each column's least and greatest value, so a scan behind a shuffled join skips row groups, and a piece with a single value is looked up in the set.
A NULL among the keys switches that off for its column. A join of two tables of 20 million sorted ids, one cut to 1%, went from 1.5 to 2.0 task seconds to 0.2 to 0.3.
A folder's skipped bytes are [still hashed](scan-in-pieces.md#the-unread-bytes).

## A filter that can raise

Its safe copy was dropped wherever it kept over 80% of the rows. But in the slow case `raising-filter` the 8% that it drops are one key, with nearly all of the join's pairs.
The copy now stays whenever the other side seems to have a key twice: 16.2 s as reported became 0.41 s, which is the time of the same filter without `abs`.
Keeping it always was rejected without a trial, since a term that DuckDB evaluates keeps a dimension's keys from reaching the scan of the facts.

## Wrong guesses

- That the probes' cache misses were the problem. On real workers they were 5% of the samples, a third as much as reading bytes that were only hashed.
- That the dedup was slow because it spilled. Spilling was 0.2 s a worker. Only the machines' system time showed the second reading.
- That the contested keys were a twentieth of the passing ones.

## What is left

- The estimate of the rows behind the filter leaves out the rivals of the passing keys, which are a third more on this night. The spared values' rows could be counted on the sample.
- Nothing would be read again if the scans of one file preferred the same copy.
- Sending hits back, from the table above, is the design for keys without structure.
- Bounds are kept only for numbers and times. A join's filter always has 12 bits a key.
