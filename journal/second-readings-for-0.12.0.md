# Second readings of changed fault tests

A fault test may only be replaced by one as strict, and someone who did not write the change must check it. These changes had lacked that check. It was done by reading.

| Test | What changed | Verdict |
|---|---|---|
| `Seeds` (a56dcc69) | One to three machines with late copies join each night. | As strict. They have random numbers of their own, and no check went. A seed no longer replays its earlier night. |
| `WireFormatTest` (a56dcc69) | One more scenario | As strict. It brings the new messages, and every kind must still be seen. |
| `SievedScansTest` (a56dcc69) | It leaves out the reads of samples. | As strict. Those are just the reads that were not reported before, and the run's record leaves them out too. |
| `RealMachinesTest` (35db727a) | Input that only the leader may read ends with exit 2, not 1. | Sound. It is now refused at admission, like the three cases beside it, with the same message. The scan's own check is tested by `KernelRunnerTest`, though no longer on real processes. |
| `PausedStoreTest` (75cdc6dd) | New | Sound, as [an earlier check](checks-of-0.10.0.md) found. It cannot fail for being slow: the read is held until the verdict is taken. |
| `PlantedFaultsTest` (a854dd77, a6181d46) | 15 refusals, not 13 | Right, and stricter. `Book` has nine for a night sent again, one for a race, one for each of three corrections, one after a retirement and one for a late depot. Each is still planted as a publication. |

**`LateMachineTest` was rewritten in this check (a3da32a7), and has had no second reader.** Both of its tests raced a kill or a pause against the scan. Another run now holds the holder's slot.
It had required a run on an unlisted CSV file to be published without its holder, which [was wrong](late-copies.md#a-second-reading). A rerun from a finished scan's voucher is now tested only by
`LateCopiesTest` and `ChangingFilesTest`, and not on real processes.

## Runs

- Seeds 0 to 9,999 of the simulator pass at 6599870a, db0806ad and c2c852d3, with about 201,000 faults each time.
- Four outside scripts on late workers, returning workers and a throttling store hold. So do the two on the first worker back and on partial links, at fc704643.
