# The changelog's steps, run as a user would

## The problem

The changelog had 31,000 words, and most of its steps had been written from the code and never run. It also said that every earlier ledger opens.
Samples proved that for the log and the warehouse apart, but a whole cluster billed on only for the ledger's formats 1, 2, 3 and 7.

## A cluster of each format

Each missing format's commit was built, billed two nights with a snapshot between them, replaced the second, and was stopped and packed.

| Format | Written by | Bills on in |
|---|---|---|
| 1 | 0.1.0 and 0.2.0 | `UpgradedExamplesTest`, `UpgradeTest` |
| 2, 3 | 0.4.0, 0.8.0 | `UpgradedExamplesTest` |
| 4, 5, 6 | 043a764d, 73991b96, aafa2260 | `UpgradedFormatsTest`, new |
| 7 | 0.13.0 to 0.15.0 | `UpgradedIndexesTest`, `UpgradedFormatsTest` |
| 8, 9 | 0.16.0 (e2372438), 0.17.0 (a1dc032c) | `UpgradedFormatsTest` |

The new test repeats an old key, is refused a second bill of each night, and finds the next night at the next number. It found no fault in 18 runs, of which 12 were on two cores.
Replaying the stored logs alone would have been cheaper, but claims lie in the warehouse, and only a running cluster joins the two.

## What was run by hand

All of it ran on local clusters with a warehouse in a folder, and was upgraded to a1dc032c unless it says otherwise.

**The settlement.** `many-nights.sql` billed two nights of 200,000 events on 0.15.0, one on 0.16.0 and one on 0.17.0. The last equalled `reckon reference`.
No entity's invoice numbers had a gap or a repeat, and an old night under a new key billed nothing. Both older releases then refused the folders by their format.

**Wrong nights.** Each of these was published wrongly by the older release, found by the changelog's step, and corrected or listed as it says.

| Published by | Case |
|---|---|
| 0.15.0 | A quotient at a tie, in the second of three numbered nights; the other two compared as equal |
| 0.15.0 | Undeclared fractions, `.5e3`, a first record of words, `1.250`, and a customer 12 beside `012` |
| 0.15.0 | A twin's index, a random key through `FILTER`, a series for each day, and an index that had moved |
| 0.15.0 | `_north.csv`, `_temporary` and a wrong checksum, of which the first was replaced and the others only found |
| 0.15.0 | A run in the private cluster, a carried balance, a repeated hour, a month in a list, and a Parquet column without a type |
| 0.16.0 | Sums of quotients, of which 19 in 40 were a cent off, and a corrected roll-up |
| 0.17.0 | `COLUMNS` with a lambda, upgraded to 5cd4c544 |
| 0.17.0 | A rounded difference from `lag`, and a file that `SHA256SUMS` named and that was missing, upgraded to 835ed71d |

**Steps of 0.16.0 and 0.17.0 on those clusters.** A run that was left open, a start beside the running old release, `current_date` for `now()` under the same index,
`--allow-stale` for the week's pipeline, `series advance` after both stores were restored, the private cluster by its folder, `--exclude`, `--without reuse`, deleting the stored work,
a project's series and index, a failed bare check, a namespace made anew, `token create` with a coordinator and the warehouse away, another collector, and a directory bucket.

**Steps that change SQL or input.** About 45 cases from 0.2.0 to 0.16.0 ran as trials. In all but a few, the refused form came first, and then the advised one, which ran.
`diff --ignore` and `coordinator recover` ran too. The adoptions of 0.9.0 run in `UpgradedExamplesTest`.

## Steps that did not work

| The step | What happened | Now |
|---|---|---|
| Declare the type, `compare`, and replace a night that differs | `compare` stops at a type that differs, so a sound night would have been billed anew. | Cast to the old type for the check. That called a sound night equal. |
| Check a night with `reference` | It needs `--last` and `--replaces`, which only the manual said. | One recipe at the top |
| Adopt the nights that show as `skipped` or `excused` | The twin's later night showed as `lacking`, and would have been missed. | All three are named. |
| `status` shows `replaces` | Its text has only `replaced by`. | Corrected |
| Replace `-XX:-UseParallelGC` by `-XX:-UseG1GC` | A small worker did not start, since it has the serial collector. | Switch both off. |
| Repeat `token create` once the warehouse is back | The name was used, and the secret had never been shown. | Revoke it, and choose another name. |
| Run `explain` to meet the new refusals | It passed `1.250` and the customer 12, which only a scan finds. | Run a trial. |
| A repeated key exits with 3 beside a stale checksum | It exits with 0. It does exit with 3 while `--expect` lists an unread `.jsonl`. | Moved to that step |
| A generated name such as `"median(x)"`, and `corr` in a `PIVOT`, are refused | Both run. | Deleted |

## What was not run

- Anything that needs another store or catalog: one that ignores `If-Match` or `If-None-Match`, a left-over source of keys, rights on S3, a proxy's connections, and Iceberg's promoted dates and `uri`.
- A worker of 12 GB or without hard links, `deploy/night.sh`, systemd, and `credentials upgrade` on real machines.
- A credit note that races a correction, and a run that is submitted before any worker is up.
- A key with `txid_current()`. 0.15.0 already refused the plain form that was tried.
- The wrong nights of releases before 0.15.0 were not published again by those releases. They are found by the same few commands as those above.
  The steps of those releases that concern faults, restores and the API were only read.

## What was cut

The lists of fixes went, since a user does nothing about them and the commits have them. So did steps that say "nothing", and those that a later release has overtaken.
The largest of those were the rules for `--again` of 0.3.0 to 0.8.0, which unique indexes replaced. Their second bills are now one row, since an adoption lists them all.
Deleting the old releases whole would have left 3,000 words, but their ledgers open, so their users need their steps. Under 10,000 remain. a1dc032c has the long form.

## The archive

The archive of 5cd4c544 was built in a fresh clone, after `bin/reckon demo` had passed there. The clone was deleted, and the archive ran from a path with a space, without Maven on the `PATH`.
It settled two nights of 2 million events. All seven tables of each equalled stock DuckDB's, the second with continued numbers, and a second bill was refused.
