# Copies that missed the survey, and attempts that go with their workers

## The problem

With input on the workers' own disks, a machine that was down at admission held nothing for that run. [On 132 real workers](full-night.md), a run under frequent kills waited 15 s for machines
with input. A zone that was away at admission could never help with the scan.

[Our first idea](spare-copies.md) was to let only reruns use such a copy, and compare their digests. That run's timeline shows that it would not have helped: **five of the six scan tasks that began after 15 s had never finished.**
It also compares too late, since a streamed block leaves before its task ends.

## What makes a late copy safe

A large file is pinned by its size, a fingerprint of a few of its bytes, and the times of the surveyed copies. A stale copy can have that size and fingerprint, and a machine that was down is the likeliest to have missed a correction.

| A late copy counts if it has | Verdict |
|---|---|
| The size and the fingerprint, as at admission | Quickest, and would bill a stale copy. |
| Also a pinned time | Copies seldom share a time, and a time proves nothing of another copy. |
| A hash that admission took | Reads all input before every run. |
| **The task's bytes as they were read from a pinned copy** | Exact up to a CRC-32C, and free on a calm night. |

The checksums of those bytes are a *voucher*. Scans hash what they read anyway, so every finished task has one. For a task that is still queued, its holder hashes the files beside its slots.
Only two such tasks are kept ready for each slot of the late machine, since each costs a reading. A file of up to 256 KiB needs none: its fingerprint covers all of it.

- The leader asks each machine on which nothing was pinned what it has, whenever one of its workers opens a session.
- The voucher travels with the assignment. The worker compares **before it makes a row**, and fails the attempt if its copy's identity or times change afterwards.
- So no state has to survive a retry or a failover, and the ledger is untouched. A new leader asks again, and has the vouchers of the results that workers still hold.
- A copy that differs costs its task no attempt, and its worker no blame.
- The report names the pinned copy as the one that was read. Otherwise the commit would find two stamps for one file, and ask a dead holder to compare them.
- The commit's look at a CSV file that may have grown [asks only pinned copies](#a-second-reading).
- Sampling tasks reported no reads, and so had no voucher. They now do, and the run's record leaves those out.

The rule leaves a window: a file whose pinned copies all go before any is read. So tasks whose files have the fewest pinned copies now run first.

## Results

Means of 40 simulated nights on 24 workers, with three copies, two machines down at admission, a kill every 2 s and restarts of 10 s (`-Dabsent=2 Churn 24 3 40 2`). Each is good to about 0.5 s.

| Design | Seconds |
|---|---|
| Before | 21.8 |
| Only the fewest copies first | 20.6 |
| Only vouchers | 20.3 |
| **Both** | **19.0** |
| For comparison, trusting every late copy, which is unsafe | 18.2 |

The last row was a switch for the measurement, and was not committed. The same sweep on 132 simulated workers was too slow to finish, and none of this has run on real machines.
`LateMachineTest` shows it on real processes: a late machine takes a share of a scan and passes over copies that differ in one value, and a run on a small Parquet file is published while its only pinned holder stays dead.

## Attempts that go with their workers

With 8 workers and a kill every 0.5 s, [a run failed](prices-with-spare-copies.md) once a task had had 24 attempts. Lost workers should hold a run. But a task that ends its workers must fail it.

| Rule | Why not, or why |
|---|---|
| Lost attempts never count | A deadly task ends workers until the deadline. |
| They count until the task has finished once | Still fails a long task in a storm. |
| And a loss that no such task explains clears every count | A storm that strikes only busy workers still looks like a deadly task. Kills in turn showed it: they followed the task from machine to machine, and failed the run after 148 s. |
| **And at the 24th loss the run starts nothing for a while** | If an idle worker dies too, the task is cleared. The pause is six of its gaps between losses, and a minute at most. |

Losses are judged by machine, since a task that ends its machine takes bystanders along. Without a deadline, a run gives up an hour after a task's 24th attempt, whatever the cause.

On real processes, a cluster's only worker was killed 33 times in 150 s. The run's three tasks took 80 attempts, and it then published the right count. The pause, and the storm on 8 workers, were only simulated.
Seeds 0 to 4,499 pass with late machines, of whose copies a third differ. Seed 781 first found [a standstill](bugs/hoarding-hides-a-needed-task.md) that has nothing to do with copies.

## A second reading

Someone who had not written this code read it for wrong answers. All three findings came from reading, and a3da32a7 mends them.

| Finding | Rule now | Test |
|---|---|---|
| With no pinned holder up, any copy of the right size told the commit that an unlisted CSV file was finished. A copy taken while the writer stalled has that size, and those bytes too. | Only a pinned copy tells. The commit waits for one until the deadline, or an hour, and `status` says so. It used to fail after 90 s. | `LateMachineTest`, `HeldCommitsTest` |
| Older than late copies: of several pinned copies, the first to answer spoke for all. A copy at rest could hide the one that grew. | Each pinned copy on a machine that is up must be at rest. A file with several is also looked at during admission, when all are up. | `InputFilesTest.aCopyAtRest...` |
| A voucher from a scan covers only what that attempt read. A late attempt that read more was accepted under its own stamp. We know of no plan that does so. | It fails, before a block leaves. | `ChangingFilesTest.aVoucherDoesNotCover...` |

Requiring *every* pinned copy at the commit would be stricter, and one destroyed machine would then hold any run on unlisted CSV files for good. So one case stays: a writer that had the file closed at admission
goes on, its machine is away at the commit, and another pinned copy is at rest. Like [other unseen writers](bugs/stalled-writer.md), only a listed size stops it.

**That reading missed a wrong answer,** which the outside check of the promises then found with a script. A queued run may be planned again at its turn. That plan surveyed the late machine too, and pinned its stale copies:
the sum was 24,000,072 for 23,999,976. It was enough that one copy still had a time of the first plan. We had read the change, and not the older ways by which a copy gets pinned.
A second plan now sees only the copies that the first pinned, and each must have a pinned time (56875761, `PinnedInputTest`). The script then gave the right sum.
Dropping a changed copy in silence would have kept more runs alive, but would have hidden a CSV file that grows.
The same check then saw such a run fail while its holder was down, since a new leader had never heard of that machine. It now waits (cbbd4c69).

We also tried it with the commands, on three workers with disks of their own and 12 listed CSV files of 7 MB. The only surveyed machine was killed after the scan. The next to join had one digit changed in three files:
all three were passed over, and `status` named a file that it waited for. The third had two other files changed. The run was then published with the right sum.

## What is left

- A file that was never read waits for a pinned holder. A checksum listed with `--expect` would be a voucher from the start.
- If the leader and a task's only holder go together, its voucher goes too. Witnesses could remember the results of scans with few copies.
- A machine that was surveyed cannot offer files that it got later. Nor can a late one run a task of whose files it has only some.
- A queued run that must be planned again waits for a pinned holder of each file, also of a small one, and `status` does not name the machine.
- A late attempt reads its bytes twice, the second time from the page cache.
