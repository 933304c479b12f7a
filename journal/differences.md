# The differences of two runs

## The problem

A trial tells that an edit runs, and not what it changes. `reckon compare` downloads both runs to one machine and only counts rows. And since a trial's series count from 0, it finds every numbered row different.

## Where the rows are compared

Only the last was built.

| Option | Verdict |
|---|---|
| In the client, with DuckDB | It needs keys to the warehouse and to staging, and 26 GB of downloads for two full nights. HTTP and the page would get nothing. |
| On the leader | Its work would grow with a night's rows. |
| A new kind of task | A second exchange, with its own recovery. |
| **A generated pipeline, run as a trial** | Chosen. It is spread, survives faults, can be cancelled, and leaves all differing rows as Parquet that expires. |

Each table is one `GROUP BY` over both runs, which sums -1 and +1. Two `EXCEPT ALL` would move the rows twice, and a comparison of hashes would not be exact.
A last small table holds the counts, 20 rows of each table and the heading, so the leader reads a few kilobytes and keeps no state. The trial's key is a hash of the question, and a repeat finds it under any leader.

Only such a trial can read another trial, by its id. If any pipeline could, numbers that are not real could be published. Comparisons expire apart from trials, or 32 of them would push out the trial under review.
Starting one takes a submitter, since it uses the workers. A browser's login can only read, so the page shows those that exist.

## Which columns are drawn

Guessing from names or from consecutive values would hide a real difference one day. The check of indexes already followed `next_number`, `random` and `uuid` through the plan, so each run's record now keeps that answer.
It errs on the side of leaving out: `'INV-' || no` goes whole, and so does every column of a statement that runs on one worker and reads a number. The answer therefore names what it has left out.

We considered moving each series back by its start, as the audit does. But one new invoice would then renumber, and so report, all later ones. The price of leaving out is that a line which only moves to another invoice looks alike.

## Measured

The settlement job on 4 workers of 2 slots and three coordinators, on 8 cores that nothing else used, of a loaded machine. HTTP went through a follower with a named token. Seconds, the least and the greatest of three.

| | 1 million events, HTTP | The command | 200 million, HTTP | The command |
|---|---|---|---|---|
| A trial | 0.89 to 1.05 | 0.90 to 1.03 | 4.3 to 5.3 | 4.5 to 5.4 |
| Its differences | 0.96 to 1.28 | 1.43 to 1.47 | 2.0 to 2.8 | 2.5 to 2.9 |
| The same again | 0.09 to 0.12 | 0.57 to 0.60 | 0.12 to 0.13 | 0.53 to 0.55 |
| `show` | 0.05 to 0.08 | 0.53 to 0.55 | 0.04 to 0.08 | 0.48 to 0.52 |
| Creating or revoking a token | 0.02 to 0.03 | 0.52 to 0.57 | 0.02 to 0.03 | 0.50 to 0.53 |

We had expected the comparison of twice 8.7 million lines to be the worst, but it takes half of the trial's time. The worst gap was the commands' start, at up to 25 times the answer.
The client's smaller class cache alone gave about 0.43 s. Most of the rest was the options' library, whose classes the JVM does not cache, so the usual forms are now read without it, as for `run`.
On the small night, with the machine busier than before, `show` then took 0.24 to 0.26 s, a token 0.19 to 0.22 s, and a repeated `diff` 0.29 to 0.32 s. Old and new were not timed in turn.
`status` takes a second with either cache, and we have not found out why.

## Left

- Admitting a comparison takes 0.7 s, of which 0.3 s is binding. It could skip its samples, since the manifests have the counts.
- Rows are not paired by a key, so a change shows as one removed and one added row. They stand together only if the changed column comes late.
- A trial that expires while it is being compared fails that comparison.

## What `diff` leaves out in 0.17.0

It leaves out the values of `next_number`, `random` and `uuid`. It also leaves out a column that both runs compute in the same way from those and from other columns of its table, such as `'INV-' || entity || no`.
**So `diff` cannot see a line that only moves to another invoice.** It does compare how many numbers each series gave, and names up to 20 that differ, unless `--ignore` names every drawn column.
Where a row can lack such a value, as after an outer join, it compares whether there is one, in a column such as `no IS NULL`. Of a list it compares the length.
Every other column is compared whole, even if it holds a number, as after a recursive query, `string_agg` or `coalesce(no, 0)`.
`--ignore [TABLE.]COLUMN` leaves out more, such as a `now()`, the numbers of two runs of a release before 0.12.0, or what a run before 0.13.0 computed from its numbers. A column whose type has changed is compared as text.
