# Idle workers check every byte, and `output` goes by versions

## The problem

`reckon output` had the leader read every byte of a run. That took 29 s for a night that ran in 19, on one machine's link, and nothing looked at a run that nobody asked for.

## The design

- The manifest records each file's version as it was written. `output` compares names, sizes and versions, and asks the ledger whether the last check found damage.
- A version that differs is not yet damage, since a copy or a restore changes them all. The workers then read the run once, and the ledger keeps a hash of the versions that they found sound.
- A thread on the leader has every run read after its publication, and again every 30 days. It works only after 2 s without an open run, and stops between two waves. A wave gives each machine at most 64 MB,
  which is all that a night can lose to it.
- A share that seems damaged is given to another machine before it counts, since the fault may be the reader's. A store that is away or refuses says nothing about the run.
- The outcome is in the ledger, so a failover neither forgets damage nor starts the checks again. A damaged run is looked at every 10 minutes and on each `output`, so a restore needs no command.
- `output --verify` is the same check, now.

What was given up: bytes that rot without a new version pass a plain `output` until the next check. Reckon's own scans still verify what they read.
A reader that needs a damaged file now fails as it scans, and is no longer refused at admission. One that does not need the file runs.

## Options that lost

None of these was built.

- **Make the check a run of the scheduler, at a low priority.** It would get retries for nothing, but each check would need a plan, log entries and a place in `status`.
- **Keep the outcome in the warehouse.** It would outlive `recover`, but the damaged store would be the witness of its own damage, and a new leader would need a request for each run to find what is due.
- **Check before publication.** That puts a second reading of all output on every night's path.

## Wrong guesses

- We first required the ETag of every upload in parts. A store need not return one, so a version may be unknown, and such a run is read once like a copy.

## A cluster that is never idle

At first such a cluster never checked. Now the thread waits five minutes for 2 s of quiet, which is longer than a night takes. After that it reads beside the runs, and rests nine times as long as each wave took.
It then takes the run that has been due longest, since new runs first would starve the old ones. A warning in `status` was the other option, and would have left the bytes unread.

## `output` of a full night

[On real machines](full-night.md) it took 1.4 s from a client of one core, for about 1,380 files, against an aim of 1 s. We suspected the store, and it was mostly the client's JVM.
To repeat it we padded a night on a local MinIO to 1,400 and 2,800 files, which makes manifests of 2.3 and 4.5 MB. The client had one core, spoke TLS, and asked a follower first.
All figures are from reserved cores of a loaded machine, and each answer's count of files was checked.

| Seconds, 4 to 8 calls each | 0.11.0 | `98baf1fc` |
|---|---|---|
| 1,400 files | 0.96 to 1.05 | 0.59 to 0.82 |
| 2,800 files | 1.00 to 1.18 | 0.72 to 0.92 |
| A key without a run, which shows the client alone | 0.76 to 0.84 | 0.48 to 0.61 |
| The leader alone, 1,400 files | 0.13 | 0.10 to 0.21 |

| Change | Gain, ms |
|---|---|
| `output` reads its options without the library, and has the short class path | 275 |
| A client does not load the JDK's public authorities, which it never trusted. `run` gains that too. | 130 |
| The leader reads the manifest once, and not twice | about 25, within the noise |
| Plain text is printed without the patterns for control characters | 25, by the profile |
| After that commit: a client compiles only what it uses, and not all that its rehearsal did | 50 and 95 in two comparisons on one core, none in a third, and none on eight cores |

Nothing came of higher thresholds or less inlining for the compiler, of a fixed address for the start-up cache, or of offering only X25519: the JDK builds a table for P-256, in 100 ms, as soon as it checks the certificate.
Pages of 90 or 200 files in place of 400 listed no faster on one MinIO with four drives, where all took about 42 ms. A store of many machines may differ. Ours took about 0.3 s to confirm a night's files, and with the client's 0.45 s that is the floor.

## What is left

A cluster that publishes more than its workers read in a tenth of their time falls behind, and `status` does not show the age of the oldest check.

## What is checked in 0.17.0

A scan checks the footer of each published file, and each page that it reads. Tables with a nested, `UUID`, `JSON`, `INTERVAL`, time-of-day, `HUGEINT` or
wide unsigned column, or timestamps in another unit than microseconds, have no checksums in their pages, so each scan reads those files whole. So it does with all files of releases before 0.12.0. A file of 0.1.0 gets its checksum at the upgrade, so earlier damage to it cannot be seen.

While the cluster is idle, the workers read every byte of each new run and its claims, and again every 30 days
(`-Dreckon.checkInterval=P30D`). After five busy minutes (`-Dreckon.checkPatience=PT5M`) they read beside the runs, for a tenth of the time. A damaged run becomes `missing`, and damaged claims give a warning in `status`.

`output`, and a repeat of a published key, first have the workers read every byte of the run's tables. The leader reads them itself if no worker can, and confirms any damage that they report.

Manifests, markers and logbook entries have checksums too, unless a release before 0.12.0 wrote them. A run whose manifest is damaged becomes `missing`.
A manifest must have the ledger's key and numbers, and files of exactly its run's tables. A recovery stops if one differs from its entry in the logbook.
If that manifest is moved away, the recovery takes the run's numbers and claims from the entry, and the run is `missing` until it is restored.
