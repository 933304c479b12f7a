# Homes by pace, and tasks by bytes

## The problems

In [the full night's close](where-the-time-goes.md), three or four of sixteen workers were two to four times slower than the rest, and each was home to a sixteenth of the partitions.
Blocks reached them late, and quick workers then fetched their input. And a night that was submitted while its workers started got 80 tasks for 128 slots.

## Homes

[An earlier look](slow-machines.md) rejected weighted homes, since one run's speeds say little about the next. But within a run, the scan predicted the dedup with a correlation of 0.6 to 0.7.
And homes [can now move](growing-roster.md) while their input is made. So the leader measures within the run, and sends the shares with the message that it has for workers that come and go.

| Option | |
|---|---|
| The moving average by which slow workers are kept from stealing | One long task moves it by half. Not used. |
| Fetch a stolen task's input ahead | It hides the second journey, but not the first. Not built. |
| **Tasks done for each second in a slot, within one stage** | Kept. Running tasks count as half, so a machine that has finished none is judged too. |

A stage is judged once it has finished two waves and eight tasks a worker, and again when that count has doubled, until 60% are done. A share changes only by a factor of 1.3 or more.
A scan has ten tasks a slot, so clusters of one-slot workers are hardly ever judged, and behave as before. A new leader starts from equal shares.

The odd tasks go to whoever would be done with them soonest, so a slow worker gets none of a narrow stage.

Simulated: 16 workers of 8 slots and 300 MB/s, a scan of 1,280 tasks, and exchanges of 37 and 24 GB. Mean and range of eight nights, in seconds:

| Four of the machines | Edges | Equal shares | By pace |
|---|---|---|---|
| Are like the others | `keep` | 25.3 (24.5 to 25.5) | The same |
| Compute three times slower | `keep` | 32.7 (31.7 to 34.0) | 32.5 (31.7 to 33.7) |
| | `stream` | 35.6 (34.5 to 36.4) | 33.5 (31.8 to 36.3) |
| Also send and receive three times slower | `keep` | 45.6 (43.4 to 47.3) | **36.6** (34.7 to 38.8) |
| | `stream` | 80.7 (76.4 to 87.6) | **37.4** (33.4 to 43.6) |

**Where only the processor is slow, stealing already did as well.** The gain comes where the link is slow too, as it is when traffic passes through the same starved cores.
With the thresholds taken away, so that homes moved in every kind of stage, 500 random nights under faults kept every promise.

On four real workers, one whose host took half of its time was given 50%, 9 s into the run. The share was then changed three more times in later stages. What that gained there was not measured alone.

## Tasks

Large work is now cut as for 128 slots, however few there are: a scan into tasks of 0.125 estimated seconds, and an exchange into partitions of two million rows. Small work keeps its plan.
Waiting for workers would be a guess. A revision comes too late for a close: a new scan loses the finished tasks, so it is seldom a quarter quicker.

The price is more and smaller tasks on a cluster that never grows. For 7.5 billion events on 32 real slots, the later stages had 240 or 256 tasks where they had 96 or 128.
The charges then took 76 to 80 task seconds in place of 42 to 47, and the lines 148 to 173 in place of 114 to 120. From the dedup's end to the last task, that was 7.2 to 8.7 s against 7.0 and 7.9.
Those builds differ in more than this. One close there was planned while only three of four workers had joined, and its 240 tasks filled all four.

**A night whose cost no estimate can see still depends on a revision.** With two million rows and a costly expression, a cluster grew from 2 to 12 workers on eight busy cores, and all had joined after 21 s.
The plan was revised at 11 slots, from 6 tasks a stage to 33, and 10.1 workers were then usefully busy, against 10.3 for a night that began on 12. It took 111 s against 76.
The build before this change revised that night alike, and took 98 s. Each is one run, at a load above 200.
