# The ledger's checks for 0.13.0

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
