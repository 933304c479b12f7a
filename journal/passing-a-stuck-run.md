# Which runs may pass a commit that cannot appear

[A stuck run held up all later ones](bugs/stuck-run-holds-up-all.md). Three ways out were weighed.

| Option | Verdict |
|---|---|
| Make it void after a time | Wrong. An unmounted input looks like a lost one, and a commit stands. |
| Publish every commit independently, since turns keep dependent runs from starting | Wrong. A replacement without numbers or an index takes no turn, and earlier releases committed dependent runs together. |
| Wait for the earlier commits that the rule of turns names, and for the replaced ones | Built, as `Turns.commitBefore`. No stored format changes. |

## Why it is right

**Outcomes.** No rule of admission or commit changed. A committed run that had its files always appeared in the end, whether the one before it appeared or was made void.
So passing changes when a run appears, and never whether, or with which rows. That proves only that nothing got worse: a tester found [one dependency that turns had always missed](bugs/void-correction-leaves-its-night-unguarded.md).

**Numbers.** A commit is refused unless the run began where the committed series end, and a run begins where the visible ones end. So two open commits share no series.
The ends in a receipt are the visible ones and its own, so nothing that a passing run writes counts the stuck run's numbers, and `void` still returns them.
Commits of 0.8.0 and earlier moved their series at once. Two of those that can share a series keep their order by the rule of turns.

**Recovery.** Entries are still written in the order of the commits, before any of these runs appears. A passing run moves the ledger's mark beyond the stuck run's entry. That
loses nothing: each leader enters the run again, and a recovery reads the whole logbook. The mark cannot pass an unfinished `void`, since a survey finishes that before anything is published.

One thing was wrong. A recovery taught the ledger the waiting runs after all others, which had been their place. It now teaches all in the order of the logbook.

**Readers.** A reader of the stuck run takes its turn behind it, as before. The catalog shows the published runs at a moment, and never needed their order.

## What still waits

A run that waits for the stuck one keeps its place in the queue, so whatever depends on that run waits too. A reader without a plan may read anything, so it waits for every open run.

`PassedRunTest` has eight runs pass a stuck one on each seed, under store faults, lost staging, `void`, dead leaders and lost ledgers.
