# A large edge is written once

The figures of whole runs beside DuckDB are in [wide-rows.md](wide-rows.md).

## The problem

A producer kept its blocks, and pushed a copy to each partition's home. When an edge was larger than memory, both copies went to disk. Nothing showed it:
`explain --analyze` counted only what tasks spilled, and said "0 B" for a dedup that wrote 1.21 GB of blocks for an edge of 0.94 GB.

So the measure came first. `bench/slow/run.py` reads written bytes and open scratch files from `/proc`, which holds for DuckDB and for earlier releases too.
Each worker also counts its blocks and spills by run, and reports them before a finished task. The peak is the sum of the workers' own peaks, so it errs upwards.

## Who writes it

| Design | Writes | Why not, or why |
|---|---|---|
| Push, and the producer forgets (`stream`) | 1.4, simulated | Drafts spill before they leave. A lost worker undoes the whole stage. |
| Pull through the leader | 1 | The leader names every producer to every reader, which [grows with their product](push-and-pull.md). Not built again. |
| The planner marks large edges | 1 | It rests on an estimate, and a wrong one costs twice the disk. Not built. |
| **The producer withholds, and the reader calls** | 1 | Chosen. It needs neither the leader nor an estimate. |

Each task gets an even part of its worker's memory for blocks, plus what earlier tasks left of theirs (`BlockRoom`). Beyond that its pages go straight to disk, and the worker
tells the others that it withholds the edge. A reader calls those workers when it is assigned, and holds its partition in memory. Like a push, a call is only a prefetch: what does
not come is found through the leader as before. The first idea, to withhold whenever memory is short, would have held back every small edge that follows a large one, since cold pages fill the memory.

Simulated: 8 workers, an edge of four times their memory, one night each (`LargeEdgesTest` has the plan). The simulator does not write through, so a part stays in memory.

| Mode | | Writes a byte | Calm, s | A machine lost among the producers: s, extra work | Among the readers |
|---|---|---|---|---|---|
| keep | pushed | 1.64 | 160 | 170, 3.8% | 191, 3.5% |
| keep | withheld | 0.86 | 142 | 154, 5.2% | 158, 6.4% |
| stream | pushed | 1.43 | 160 | 216, 36% | 235, 47% |
| stream | withheld | 0.76 | 139 | 202, 37% | 213, 53% |
| durable | pushed | 2.63 | 217 | 234, 4.0% | 225, 3.5% |
| durable | withheld | 2.67 | 196 | 208, none | 214, 0.6% |

The retry stays small, but it redoes up to three points more work. Durable edges gain no bytes in the simulator, where a copy never leaves memory; that was not measured on processes.

## Freed by partition

A kept block may be needed until its reader's output is safe, and in the last stage the peak has passed already. So freeing by partition lowers the peak only where the retry
is given up. It was therefore built for `stream`: a withheld block goes when its reader has it, and the edge's files are split into eight runs of partitions so that they can go too.
Since a large edge is written once in either mode, its price is now the same, and the planner keeps it. It does not know the disks' size, so it never streams for lack of space.

Real processes: `wide-rows/chain` on 2 million rows, four workers of 350 MB, 1.75 GB of pages on four edges. One run each, all equal to DuckDB's rows. The machine's load was over 100, so the seconds are left out.

| Edges | Fault at 55% | Written, MB | Peak, MB | Task seconds redone, of all |
|---|---|---|---|---|
| keep | none | 649 | 649 | 0 of 64 |
| stream | none | 640 | 347 | 0 of 49 |
| keep | a worker pauses for 3 s | 728 | 728 | 2 of 55 |
| keep | a worker is killed | 870 | 869 | 12 of 64 |
| stream | one of the three others is killed | 1,138 | 834 | 18 of 58 |

## Compression

[LZ4 lost](pages.md) on numbers and ids. A page on its way to the disk is now tried, and after one that keeps over 80% the next 31 are not. Whole pages are compressed, since LZ4
passes quickly over what it cannot shorten, and the exchange then needs to know nothing of columns. They cross the network so, and are unpacked by the reader's task. Spilled rows are tried by column.

With this and the withholding, `dedup` wrote 303 MB in place of 1,210 for its 942 MB of pages. Compressing and unpacking were 11% of its profile, where writing had been 16%.
The case's remarks come from 16 phrases, so real text will shrink less. zstd was not tried here.

## Left as it was

- In a [grid](grid.md) nobody has a connection to every worker, so large edges are compressed but still pushed.
- An edge that two stages read waits at its home between them, and may be written again there.
