# The roster grows, and homes follow it

## The problem

After 132 real machines lost power for 4 s, a run of 20 s took 198 s. The roster was fixed when the run began, which was when the first worker was back. That worker became
the home of every partition. Workers outside the roster also waited at each stage for broadcasts that nobody sent them, and for seconds, since their own absence had raised everybody's patience.

## Options

| Option | Why not |
|---|---|
| Wait longer before the run begins | It guesses, and does nothing for a worker that comes later. |
| A new roster only for stages whose producers have not begun | The scan has always begun, and its exchange is the largest. |
| Task number modulo the live workers | One loss would move nearly every partition. |
| Rendezvous hashing | With two partitions a worker, some get five, and the stage waits for them. |
| The leader sends a table of homes | Its work would be workers times tasks. |
| **The leader sends the change, and everyone derives the table** | Built. The others were only reasoned about. |

`RunShape.after` is a pure function of the last shape and a `Reshape`. A worker that has missed one is sent the whole shape, and a new leader takes it from a worker as before.
Losses use the same path, which replaces the stand-ins. Producers send a moved partition again, so that it is folded at its new home before its task begins.

## Gain

Simulated on 132 machines, three seeds, in seconds from submission, before any change to [blame](cut-links.md):

| | 0.8.0 | Growing roster |
|---|---|---|
| Calm | 34, 35, 30 | 32, 34, 30 |
| Power cut as lines are written, so two runs and a restart | 97, 102, 80 | 70, 68, 64 |
| Half wake a second after the start | 40, 43, 42 | 31, 32, 29 |
| One worker replaced every 3 s | 46, 52, 42 | 40, 44, 38 |

With 11 worker processes and links of 25 MB/s on a busy machine, a run whose first worker was back early took 9.3 s, against 6.0 and 6.7 s if all came together. That gap is not explained yet.

It has a cost. When a third returns at 96% of the scan, their partitions move back although little is left to gain: 70, 68 and 68 s against
[65, 67 and 69 s](waiting.md). Pricing a move against the work that it spreads is the next step.

## What went wrong

- **Returning workers sent everything again.** Behind the cut they had gone on under the deposed leader, and held some 900 outputs that others had made too. That night took 82 to 88 s.
  A worker that was avoided now leaves its old output where it is.
- **A remade output was forgotten.** Sending again made the producer of a `stream` edge forget blocks that the leader took for whole, until the task had used its 24 attempts. Three of 1,000 random nights showed it.
- **Hand-written tests passed while real processes still took 7.2 s against 3.0 s.** A broadcast goes to everyone if it has readers on half of the roster. As the roster grew it could stop being wide, and
  a home that had joined in between got it neither way. An edge now keeps its kind once its producer has begun. A test that looks for any late question to the leader on random plans
  found such waits in 13% of 1,500, most of them thieves of a moved `stream` partition. It now finds none in 3,000, and the real run takes 1.5 s against 2.1 s.

## Smaller choices

- A latecomer pulls a broadcast from an earlier reader, in a binary tree. Otherwise one producer sent 150 MB where it now sends 20 MB, with only 16 workers.
- A broadcast carries the roster's size, so that its tree does not change under it.
- Newcomers lengthen the grid's rows until the roster has doubled. A new grid for each would cost every worker new handshakes.
- The roster never shrinks within a run. After very many replacements, its time-outs and topology are those of a larger cluster.
