# Push to homes, pull what is missing

The roster now [grows, and homes follow it](growing-roster.md), which replaces the stand-ins.

## The problem

A one-core machine moves about 75 MB/s each way (carried over from the earlier library measurements), so a worker's
150 MB of the first exchange takes 2 s if it moves after the scan, and nothing if it moves during it. But pushing needs
the consumer's place before the consumer exists, and any steal, copy or loss makes that place wrong.

## What was built

Each partition has a home that is a function of the roster and of the workers to avoid, so producers and the leader
agree without asking. Push is only a prefetch: a consumer that lacks a block asks the leader who holds it, and pulls.
A pull just adds the block to the same queue that a push would, so there is one path to get right. A thief asks the home
first, which is one request in place of one to every producer.

The leader therefore records one or two holders for each task and nothing for each block. It does not know which blocks
a streaming producer has forgotten. It finds out when a consumer reports one absent, and runs the producer again.

## Against pulling alone

Commit 1601b09 only pulls. Both ran an outline of the settlement job in the simulator (`Experiments exchange N`), one
night each.

| Workers | Seconds, push | Seconds, pull | Leader's MB out, push | Pull | "Where?" to the leader, push | Pull |
|---|---|---|---|---|---|---|
| 8 | 26.6 | 27.6 | 0.2 | 0.3 | 2 | 66 |
| 100 | 28.0 | 32.0 | 2.8 | 6.4 | 28 | 756 |
| 500 | 32.9 | 35.3 | 16.3 | 98.3 | 247 | 3,984 |

Push wins by 4% to 14%. The larger gain is at the leader: with pulls every consumer needs every producer's place, so its
bytes grow with their product. Pulling does merge better, since one answer carries all of a holder's tasks: 1.1 million
block messages at 500 workers against 3.0 million. With its fetches and their answers it sends 5.7 million messages in
all, against 6.0 million, so that is no reason to switch.

## Smaller choices

- **No resending on a time-out.** A gather from 500 workers can queue for seconds, and resending would feed that. A
  quiet link gets an empty message, and since messages keep their order, its ack shows what was lost.
- **One lane between workers.** Fetches wait behind at most two messages of 1 MB, but a second lane would double the TLS
  handshakes, of which there are already two for each pair of workers. Reasoned, not measured.
- **A whole spill file is given up when one page of it is damaged.** At first each page was found by itself, at the cost
  of an attempt or a probe. A test that overwrote one worker's files took 16 s, against under 1 s for the same run calm.

## Beyond a flat exchange

At 4,000 workers and 40,000 tasks a flat exchange is 160 million messages. Large clusters push through
[a grid](grid.md), which rests on pushes being only a prefetch.

## How rows move, as of 0.11.0

producer --push--> home's inbox --fold--> consumer   the usual way, while the producers still run
    consumer --where?--> leader --> holder --pull-->     whatever is missing

A *block* is all of one task's rows for one partition. Each partition has a *home* among the workers that are up.
A consumer takes each block once and whole, from whichever attempt delivers it first, and takes a slot only
when it has them all.

Blocks take at most a quarter of a worker's heap, and the rest go to `scratch/blocks` in its folder. They carry
checksums, and are freed when no task could need them again. Those behind a durable edge stay while a quarter of that memory is free, in case
both copies are lost. A worker empties its scratch when it starts, so what it held
before a restart is made again. Before publication the leader checks digests of what every task read against what the accepted
attempts made; if two attempts differed and that mattered, the run fails.

### Folding

A dedup, an aggregate, a sort and a join's table do not mind the order of their input. A home *folds* each whole block into
them as it arrives, and the task later reads only the blocks that are left. The home keeps the blocks too, so a fold may be
given up at any time: when a running task needs its memory, or when the task runs elsewhere. The task then reads all of its blocks.

### Storing

A task that writes a table gives up its slot before it uploads. Its blocks are read at once, but it is finished only when its
files are durable, and the run is published only after that. If the upload fails or the worker is lost, the task runs again. A
choice is agreed only after its upload. A worker with several uploads under way for each slot starts no further task.

### Broadcasts

Plans and wide broadcasts travel down a tree of workers. Many small blocks, such as one total from each task, go to one worker
first. This *collector* sends them down one tree together, which saves a message for every pair of workers. If it is lost, the
producers send to another. Once the readers have begun, they pull what they lack from each producer instead.

### The grid

In a large cluster blocks take two hops, along the sender's row and then down the reader's column. Rows are whole machines.

| Cluster | Through the grid |
|---|---|
| Up to 128 workers | nothing |
| Up to 1,200, with a machine each | pushes of under 16 kB for a home, and wide broadcasts |
| Any other | all pushes, and pulls from producers |

`RECKON_JAVA_OPTIONS=-Dreckon.exchange=flat`, `mixed` or `grid` on the coordinators forces one of these. A relay stores and
merges blocks while nobody can be waiting. It promises nothing: the producer keeps what it sent by relay, even
on a `stream` edge.

## How rows move in 0.17.0

Rows pass from one stage's tasks, the *producers*, to the next along an *edge*. A *block* is all of one producer's rows for one partition.
Producers send their blocks to each partition's worker while they still run. The edge's mode decides what a lost worker costs:

| Edge mode | The producer | If a worker is lost |
|---|---|---|
| `stream` | forgets a block once it is delivered, unless the task took a second or more and made under 4 MB a second | all finished producers of its partitions run again |
| `keep` | keeps it, in memory or on disk | the others send again; only its own tasks run again |
| `durable` | also has it synced on another machine, in another zone if there is one, before the task is done | the copy is used, and nothing before the edge runs again |

The planner chooses the modes. A *choice*, such as the values of `random()`, cannot be computed again, so it is always
durable, and does not move until the coordinators have agreed on it. With only one machine, durable blocks are synced on that one.

Blocks carry checksums. They take at most a quarter of a worker's heap, and the rest go to `scratch/blocks` in its folder, which it empties when it starts.
Before publication the leader compares what every task read with what the accepted attempts made. If two attempts differed and that mattered, the run fails.
One that has checkpoints first starts again without them.

### Fetching ahead

In a scan of a bucket, a worker is given a second task for each slot. That task asks for its stored rows and its files, up to 64 MB and 128 MB, and computes once a slot is free.
With a slot a core, all such bytes take about an eighth of the heap at most. Tasks are not given ahead while another run wants the worker, nor the last ones of a scan.

### A hot task

Each slot has an equal part of the operators' memory. While half of all that is free, tasks may borrow up to a quarter of it before they spill.
No task loses its own part to a loan. A worker with less than 3.1 GiB lends nothing.

### Edges that outgrow memory

When a worker's share of an edge exceeds its memory for blocks, it writes them to disk at once, and compresses them where that saves a fifth or more.
It does not push them. Each reader calls for its partition just before it runs, so every byte is written once, and a lost worker still costs what the table above says.
In the grid, such blocks are compressed but still pushed.

Kept edges stay on disk while a lost task might need them, which is usually until the run ends. `explain` estimates that peak, and `explain --analyze` shows the bytes
that were written and the real peak. If the disks are too small, use `--edges stream`: blocks then go as their readers end, but a lost worker repeats whole stages.

### The grid

In a large cluster, blocks take two hops through a grid of workers, which saves messages and connections.

| Cluster | Exchange | Through the grid |
|---|---|---|
| Up to 128 workers | `flat` | nothing |
| Up to 1,200, with a machine each | `mixed` | small blocks and wide broadcasts |
| Any other | `grid` | all but durable copies, choices, and the input of tasks that an idle worker takes over |

`RECKON_JAVA_OPTIONS=-Dreckon.exchange=NAME` on the coordinators forces one of these.
