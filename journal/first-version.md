# The first version, and how the work is divided

## The problem

Later speed and recovery work needs a baseline that is a real cluster, and the modules had to be laid out for the whole
design before any of it ran.

## What was chosen

- **One set of operators for pipelines and for tasks.** A stage is a list of steps over the same `Rel` records as a
  pipeline, with `Receive` leaves and `Send` or `Write` sinks. The planner and the kernel then share one meaning, a task can
  fall back on DuckDB for any operator, and a whole plan runs in one process for tests. A second, physical set of operators
  was considered and not built.
- **Every value of up to 64 bits is a `long`.** Each operator has one loop to write and to compile, where DuckDB's own
  widths would need five. It costs memory: a billable event takes 138 bytes in a batch, and 32 in a page.
- **The kernel, the front end and the Raft library** have their own entries: [kernel](kernel.md),
  [front end](front-end.md), [Raft library](raft-library.md).

## The baseline

The tag `first-version` is commit `d2b64af`, the first on which the settlement job ran end to end. The rewrite rules were
written alongside and are in that commit, though not yet fed by samples. **The baseline is its `--plan naive`**, not its
default.

    bin/reckon bench --events 2e8 --workers 4 --slots 2 --cores 8 --plan naive

Each of these was a fresh cluster, on a 32-core machine that was busy with builds (load 15 to 35), so the times are rough.
Every output was equal to stock DuckDB 1.5.1's in rows and types. So was that of a second night of a million events after
`cluster stop` and `cluster start`, with its numbers continuing. Each run took 15 rounds.

| Events | Workers × slots, memory | Seconds | Task seconds | Shuffled | Peak resident memory of one worker |
|---|---|---|---|---|---|
| 1M | 1 × 2, 2g | 5.0 | 5.5 | 0 | 772 MiB |
| 1M | 3 × 2, 2g | 7.0 | 20 | 28 MB | 663 MiB |
| 1M | 8 × 1, 1g | 6.0 | 22 | 36 MB | 435 MiB |
| 200M | 1 × 8, 8g | 90 | 519 | 0 | 6,218 MiB |
| 200M | 3 × 3, 1g | 244 | 1,560 | 6.7 GB | 971 MiB |
| 200M | 8 × 1, 1g | 92 | 478 | 7.1 GB | 861 MiB |

Three slots in 1 GB took three times the work of one; we did not profile why. The timing of this commit against later ones
on a quiet machine is in [speed](speed.md).
