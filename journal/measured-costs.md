# Prices from measurements

## The problem

An edge's mode came from a formula whose inputs were all constants: 75 MB/s of link, 300 MB/s of disk and 0.001 failures a
worker-hour. Unless a user guessed a `--failure-rate`, `auto` was `keep` under another name. In the simulator that is 37% slower
than the best fixed mode on a fast network that loses five machines a run. The planner, the scheduler and the simulator also each
had their own speeds.

## The design, and what lost

The options in this section were weighed and not built. Only the chosen design has numbers.

**Measurements reach only the modes of edges.** They could also size joins and broadcasts. But then two submissions of one night
could have different stages, a run that is made again could differ from its first making, and every odd reading could cost a calm
night. So `Speed` is one table for everybody, and all but `EdgePrices` read its assumed values. The scheduler's patience for
pulls stays assumed for the same reason.

**Speeds come from real work, and are medians three times over:** of a worker's transfers, of the workers, and of the last five readings.

- A link's bytes over the time for which any were under way would count a paused peer's 30 s. We take the delivery rate instead: what
  all peers acknowledged while one message was under way, if that is at least 512 KB.
- Real work alone cannot measure the disk. Kept edges sync nothing, and a spill measures the page cache, so a cluster would never learn
  that copies are cheap. An idle worker therefore syncs 8 MB and three small writes after a run. Small syncs are a figure of their
  own, since most edges are small, and a disk that takes 400 ms to sync must not get twenty of them.
- The speed of tasks was not asked for. But a loaded machine has slow links *and* slow tasks (on ours both fell to a third together), and
  measuring only the first would argue against copies just when redoing is dearest.

**Only runs count, for hours and for losses.** Idle hours would give far more evidence. But an idle cluster is shrunk, upgraded and
switched off by any means, and none of that threatens a run. Losses matter to prices only from about one in ten runs, and that shows
within tens of runs. A drain is no loss, nor is a process that is back within 10 s with its output.

**Machines that go within 2 s are one failure with a size.** Counting a zone as 170 failures would price 170 small recoveries, each
stopped by a copy. One large failure costs more waves of redoing, and takes both copies of a block unless it stays within one zone.
At a kill every 2 s, unrelated kills merge, so `explain` shows fewer and larger failures than there were.

**Evidence ages by being pushed out.** A half-life fits either a nightly job or a job a minute, not both. A Bayesian prior worth one
loss is 1,000 worker-hours, which a small cluster takes years to outweigh. The rate is instead (n − √n) over the worker-hours of the
last n ≤ 16 losses, so one loss is worth nothing and two are set against the calm before them. It is at most 3 over the worker-hours
since the last loss, so after c calm runs a drill predicts at most 3/c failures a run. After 30 days it is gone.

**A calm cluster gets no copy from a measurement.** Clamping each speed to a factor of 8 leaves 8 × 64 when the link and the tasks are both
wrong, since task time enters a price twice. The rule is exact instead: until more losses are measured than assumed, an edge is
durable only if the assumed figures say so too. A test draws 500 sets of speeds that are wrong by up to 10,000 times.

**The ledger holds them in an entry of their own,** written a second after the cluster falls idle, or every 30 s. Riding on the commit would
save that entry, but failed runs have no commit, and neither the workers' speeds nor a late loss are known by then. A run's rounds and log
entries are unchanged. A command may queue behind that one append.

## Simulated

16 one-core workers, the mean of 30 nights in seconds (`ModeTrial 16 30`). A lost machine is replaced after 10 s. `auto` starts knowing
nothing and learns from its own nights, the first included in the mean. The simulator has no gauges: it hands over each night's true losses,
and the true speeds off by up to a factor of two. "Constants" is `auto` as it was, and "losses only" learns no speed.

| Plan, links and disks | Failures a calm run | Stream | Keep | Durable | Auto | Over the best | Constants | Losses only |
|---|---|---|---|---|---|---|---|---|
| Chain, as assumed | 0.1 | 525.0 | 517.7 | 728.1 | 517.0 | 0% | 517.7 | 517.0 |
|  | 1 | 662.2 | 546.1 | 744.2 | 528.9 | -3% | 546.1 | 528.9 |
|  | 5 | 1074.9 | 798.2 | 886.9 | 705.0 | -12% | 798.2 | 698.0 |
|  | 0.5, of 5 machines each | 596.9 | 585.7 | 855.0 | 571.9 | -2% | 585.7 | 571.9 |
| Chain, ten times as fast | 0.1 | 466.5 | 450.5 | 459.5 | 442.4 | -2% | 450.5 | 441.4 |
|  | 1 | 579.1 | 480.2 | 462.0 | 460.7 | 0% | 480.2 | 449.7 |
|  | 5 | 907.3 | 650.4 | 473.1 | 477.3 | +1% | 650.4 | 486.4 |
|  | 0.5, of 5 machines each | 532.1 | 495.4 | 545.5 | 498.3 | +1% | 495.4 | 481.4 |
| Settlement, as assumed | 0.1 | 27.6 | 26.8 | 34.0 | 27.1 | +1% | 26.8 | 27.1 |
|  | 1 | 32.5 | 27.9 | 34.7 | 28.5 | +2% | 27.9 | 28.4 |
|  | 5 | 52.7 | 36.6 | 41.7 | 38.2 | +4% | 36.6 | 38.2 |
|  | 0.5, of 5 machines each | 33.6 | 31.7 | 41.7 | 34.0 | +7% | 31.7 | 34.1 |
| Settlement, ten times as fast | 0.1 | 27.0 | 25.9 | 26.2 | 26.0 | 0% | 25.9 | 26.0 |
|  | 1 | 33.6 | 27.0 | 26.9 | 26.8 | 0% | 27.0 | 26.9 |
|  | 5 | 52.1 | 35.9 | 31.4 | 31.5 | 0% | 35.9 | 31.0 |
|  | 0.5, of 5 machines each | 33.3 | 30.4 | 29.9 | 30.3 | +1% | 30.4 | 29.9 |

Auto is never more than 7% behind the best fixed mode, and on the chain it beats all three by up to 12%.

**The measured losses are the whole gain.** We expected the speeds to matter as much on the fast network, and they gain nothing: with assumed speeds the results are
the same within 4%, more often better than worse. The edges that are worth a copy are worth it at either speed, and the others are
near the point where it makes no difference. Measured speeds should matter where a copy is much *dearer* than assumed; only a unit test covers that.

**Auto copies too eagerly on the settlement at assumed speeds.** It is 4 to 7% behind `keep` there at the two hardest settings. The prices charge a kept edge for every
failure until the run ends, and credit a copy in full even if its stage must run again for a kept sibling. We did not change that.

## On real processes

50 million events on six workers of one slot and 900 MB, killed with SIGKILL at random and started again at once. Each rate has a fresh
cluster, one round that is not counted, and ten rounds of all four modes in rotating order under the same schedule. Seconds from submission to
publication, with the standard error and the worst run. Every output of `auto` equalled the reference; the others were not compared.

    bench/edge_modes.py --input NIGHT --expected REFERENCE --gaps 2 6 30

| A kill every | Kills in 40 runs | Load on 32 cores | Stream | Keep | Durable | Auto |
|---|---|---|---|---|---|---|
| 30 s | 2 | 48 to 84 | 2.3 ± 0.2 (3.9) | **2.2** ± 0.1 (3.3) | 2.6 ± 0.2 (3.8) | 2.3 ± 0.2 (3.4) |
| 6 s | 84 | 47 to 98 | 8.4 ± 1.6 (18.4) | 6.5 ± 0.8 (9.4) | 5.5 ± 0.7 (9.7) | **5.2** ± 0.6 (10.2) |
| 2 s | 226 | 47 to 80 | 12.6 ± 6.5 (71.0) | 11.7 ± 6.1 (66.1) | 6.5 ± 1.0 (12.6) | **6.2** ± 1.0 (12.1) |

Auto's mean is within 10% of the best at each rate. But other work loaded the machine, and the errors are themselves about 10%, so auto
cannot be told from the best mode in either direction. The low rate was all but calm: auto learnt no losses, copied nothing, and was 8% behind. At the other two it made about half to
nearly all of the 28 edges durable, but never the largest, out of the scan. `keep`'s mean at the high rate is one run in which kills
came faster than the lineage could be redone: 25 kills and 66 s. Without that round, `keep` and `auto` both take 5.6 s.

These runs came before two small changes: real syncs were not yet timed, and the second mistake below was not yet mended.
With both, we ran the naive plan, which moves twenty times as much (`--gaps 15 -- --plan naive`; 44 kills, load 9 to 54). Stream took
9.8 ± 1.4 s, keep 8.6 ± 1.1, durable 8.8 ± 0.6 and auto 7.8 ± 0.6, and their worst runs 19.9, 17.8, 13.0 and 12.0 s.

## Mistakes that the real runs showed

- In a storm, the first version *streamed* six or seven small edges. A streamed edge was charged only for its streamed ancestors, and so could look cheaper
  to recover than a kept one. At the assumed rate that had never mattered. It now costs at least as much.
- On the calm cluster, tasks that ran at 1.9 times the estimated speed made three edges stream: the run had grown shorter, the price of keeping had not,
  and a millisecond passed the bar of 0.1%. Keeping now scales with the tasks.

## What is measured, as of 0.11.0

A cluster prices edges from what it has seen in its own runs. `explain --cluster` ends with these figures, and says of each
whether it is `measured`, `assumed` or `given`, and on what evidence.

| Figure | Measured from | Assumed until then |
|---|---|---|
| Links | The blocks that workers deliver to each other | 75 MB/s a slot |
| Disks and syncs | Durable blocks, and 8 MB that an idle worker syncs after a run, at most once a minute | 300 MB/s a slot, and 200 a second |
| Store | The files that runs write | 25 MB/s a slot |
| Tasks | Their time beside the estimate, in runs that are planned to take a second or more | As estimated |
| Failures | The latest 16 losses during runs, and the worker-hours of those runs | 0.001 a worker-hour, each of one machine |

A speed is the median of its latest five readings. A worker is lost if it goes during a run without draining. One loss alone
raises no rate, and a calm spell lowers it again. `--failure-rate R` replaces the measured losses by R failures a worker-hour.

Measurements choose only the modes of edges. Until the cluster has measured more losses than are assumed, or a rate is given, they
make no edge durable, so a wrong reading cannot cost a calm cluster a copy. They survive a failover and a restart.
