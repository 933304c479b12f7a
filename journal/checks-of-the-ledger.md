# The ledger's checks

## For 0.15.0

"The fixes" are the four commits up to `f6b8e135`, before their rebase from `25e87653` and its next few commits. "The mends" are those with the four later commits of the ledger, up to
"Take only a struct's fields for new names". Nothing here ran on the release's last commit.

| What ran | Code | Result |
|---|---|---|
| The testers' 19 scripts of restores, failovers and repeats | The fixes | All hold, as they were written. |
| Their 30 scripts of bugs that were mended earlier | The fixes, and the mends for one port | All hold, five of them ported. |
| Six new scripts, of the bugs that were mended here on real processes | The fixes for two, the mends for four | All hold. |
| `SeededBackupsTest`, four seeds each in a folder and on MinIO | The fixes | It passes. |
| The samples of ledgers and warehouses: `FormerLogTest`, `StoredLedgerTest`, `StoredWarehouseTest`, `StoredFormat5Test`, `OldManifestsTest`, `StoredUnplannedTest` | The fixes | All 77 pass. |
| Whole clusters of 0.1.0, 0.2.0, 0.4.0, 0.8.0, 0.13.0 and 0.14.0, upgraded | The fixes | All 7 pass. |
| The tests of the emptied staging, the late manifest, the commit that is told early, the object in parts, the inherited time and the two bits | The fixes or the mends | All pass. |
| The new tests with processes or threads, ten times on two cores | The fixes or the mends | No failure. |
| The other such tests that the ledger has gained since 0.14.0, on two cores | `b74019e1` four times, then the mends | No failure in seven rounds. Ten were planned, and the time ran out. |

The five originals cannot set their scenes any more. Four ports are those that 0.13.0 needed, written again. The fifth needed a stuck commit to hold up an unrelated night. It now puts a stray file in that
night's own place, and also demands the next night's numbers and a cluster that bills with one coordinator down. The ledger's owner wrote all five, and nobody else has checked them.

Ledgers of every release have samples, and so has every format of the warehouse. Before 0.9.0, not every release has a warehouse of its own among them.

One demand is not met. A cluster from `init` with new credentials still starts at 1 in a place that is quite empty, [which nothing tells from a first installation](bugs/init-on-an-unmounted-warehouse.md).

Each line of the README's known issues was compared with its row and its expected failure, and the reverse. All 62 match. One line had stood for two rows. Some rows name more examples than their tests run.

## For 0.13.0

| What ran | Code | Result |
|---|---|---|
| The testers' 19 scripts of restores, failovers and repeats | `c16bec5d` | All hold. |
| Their 30 scripts of bugs that were mended earlier | `c16bec5d` | 29 hold, three of them ported. One could not tell, and holds on `86747cce` once ported. |
| Three new scripts of incomplete logbooks and a dropped mount | `c16bec5d`, `86747cce` | All hold after their fixes. |
| `SeededBackupsTest`, four seeds each in a folder and on MinIO | `4a0ba0df` | It passes. It first failed, since it had not created its warehouse's folder. |

Two ports hold a run behind another that numbers, since admission now needs the worker that they paused. One gives its blocking run a computed series,
since runs of different series no longer wait for each other. The fourth adopts an old night by name, as 0.12.0 demands.

Two later fixes, of the logbook's end and of a key's later failure, came after the first two rows, which were not run again.

The samples `release-0.12.0` were written by `aafa2260`. That release refuses a folder of format 7 by name.
