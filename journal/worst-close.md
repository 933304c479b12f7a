# The close on the worst night

## The problem

On the worst night a close loses half of its workers, half of those without notice, and its leader. It may take twice the calm close. Each fault had been timed alone and on a whole night.
A close takes seconds, so fixed waits that a night hides could be most of it, and half of the machines alone may double its tasks' time.

## The rehearsal

`bench/store/worst.py` prepares 80 million events in 900 files (seed 60117) on the slow store, and then closes that night again and again, with only the prepared work on the shelf. Four workers of one slot and 1 GB have a core each.
A machine without notice, and the leader, are stopped by SIGSTOP, since a destroyed machine closes no connection. Each fault comes at a random moment between 10% and 90% of the calm close just before.

All figures are measured, on eight cores that other work shared, at a load of 55 to 140 on 32. The workers' start is not in them. Every close gave the same tables.

| Workers | The leader is lost | Calm, s | Worst, s | Times calm |
|---|---|---|---|---|
| Warm, before the change below | In the scan | 6.7, 7.5 | 9.9, 10.3 | 1.47, 1.37 |
| | After the scan | 6.3 | 8.2 | 1.29 |
| | **During admission** | 7.5, 6.5 | 15.0, 13.8 | **2.00, 2.12** |
| New, as are the coordinators, before the change | During admission | 11.2 | 18.0 | 1.60 |
| New, after the change, and with the rehearsal that was taken out | During admission | 17.0, 22.3 | 24.2, 26.3 | 1.42, 1.18 |
| | After admission | 20.2 | 26.5 | 1.32 |

**With new workers the target is met here, and with warm ones a leader that is lost during admission misses it narrowly.** The rows do not show the change's gain: slower calm closes hide fixed waits. No close lasted until the new workers came.
The warm rows are from a form of the script that kept the workers.
Five more pairs are left out. In one the load tripled the calm close, and in four the calm close ran on colder processes than the worst, so their faults came too late, and their ratios were 0.4 to 0.8.

## Where the seconds go

| Part | Seconds | |
|---|---|---|
| A silent worker is noticed | 0.8 to 1.0 | The others work meanwhile. |
| The election | 0.3 to 0.7 in half of the closes, and up to 1.45 | A recent election or a stall doubles the timeout, and this machine had both. Workers finish the tasks that they have. |
| From there until the workers have joined | 0.1 to 0.3 | Up to 0.7 more by the code, if a worker has gone silent with the leader |
| The client finds the new leader, if its run was not admitted | 0.6 to 1.8 after the election | By the code it waited 1.2 s, could be sent back to the old leader or come round to it, and then waited 1.8 s more. |
| Admission again | 3.2 to 4.3 | A warm leader takes 1.5 to 2.3 s. The time of the first try is lost too. |
| Tasks on half of the machines | About 1.5 times | From the first task to the last. Little is redone: at most 4.6 of 43 task seconds. |
| From the last file's check to publication | 0.5 to 0.8 | With a coordinator away, the commit waits for a watermark. |

So my guess that rework would matter was wrong. The scan of a close reads stored rows, and a worker with notice hands its blocks over within three seconds. The worst moment to lose the leader is just before its admission ends.

## What was tried

| Change | Outcome |
|---|---|
| For a second after a timeout, the client asks only the other coordinators | Kept. It resubmitted 0.3 and 0.8 s after the election, against 0.6, 1.2 and 1.8 before. A false alarm costs that second, while the leader works on. |
| Every coordinator plans a made-up night eight times after 90 s without a run (`1f2fdd6b`) | Taken out. A follower then bound in 1.5 and 1.7 s and planned in 0.9 and 0.6 s, against 1.6 to 1.9 and 0.7 to 0.9 without. That is within this machine's noise, and it costs every idle cluster processor time. |
| The client submits to two coordinators at once, or followers plan beside the leader | Not built. It would double the listing and the samples of every calm night, for a fault in a few seconds of it. |
