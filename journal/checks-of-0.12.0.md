# Checks of the changes for 0.12.0

A fault test may only be replaced by one as strict, and someone who did not write the change must check it. This is that check, of every
line of a test that was removed or altered from 0.11.0 (82ca0f41) to 930e1f12. It was done by reading, except where it gives a figure, a message or a mutant.
No stored sample changed, and no test lost a seed.

## Tests that had become weaker

For the first three we put a bug into the product. The changed test passed with it, and the new one failed. Without the bug, each new test passed ten times of ten on a loaded machine.

| Test | What it let through | The strict form |
|---|---|---|
| The three replacements of `RestartTest`, whose `askLeader` repeats a request if the term has ended | A replacement that always ends the leader's term and then fails. The repeat finds it done. | `SteadyLeaderTest` refuses all votes and lets the leader bear any silence. It asks once, and requires the same term afterwards. |
| `S3StoreTest.requestsSpread...`, which asks only plain puts to spread | All raced requests go to one gateway. | `racedRequestsSpreadWhileNoneIsLate` takes a new store after each late request, so that no gateway is avoided. |
| `SpreadSiteTest.theShares...`, whose clock stands still between answers | A share is late at 1.5 times the usual time. | `aShareThatTakesTwiceTheUsualTime...` has a scripted clock and no threads. |
| `LateMachineTest` (a3da32a7), which kills the holder before it has read anything, and has only small files | No real process redid a lost scan from that scan's voucher. The rest is stricter: the holder cannot read too soon, and a file that grew must fail its run. | `aScanThatWasLostWithItsOnlyHolder...` has a join that outlasts the test, so it sees no answer. It ran four times, and on no mutant. |

## Tests that are as strict, or nearly

| Test | What changed | Verdict |
|---|---|---|
| `ReplicatedLedgerTest.refusalAndUnknown...` | Its hand-over uses `askLeader`, and the old leader may return in a later term. | One that always fails or does nothing still fails it. One that works but now and then reports a failure does not. **That is left,** since the product's limit of 3 s does the same on a slow machine. |
| `PausedLeaderTest` | The third member stays up, and the last line of roles counts. | Stricter: it had accepted a process that once led. |
| `DamagedFolderTest` | The set-up repeats until the open segment is long. | The damages and assertions are the same, and nothing repeats after a damage. |
| `assertSeriesEverywhere`, `commitNoOps`, `commitInTerm` | They wait for the log's index, commit every entry, and repeat only in a new term. | Stricter, or the same |
| `RestartTest.memberWhoseDiskFails...`, `HandOverTest` | The folder is renamed, not deleted. The leader is looked up once. | The same faults and assertions |
| `RaceTest`, `RemoteSitesTest`, `GatewayProbeTest` | Their own clocks, and a gateway that never answers | The same assertions |
| `LateRequestsTest` | It allows one repeat, not any number. | Stricter |
| `RolesTest`, `FullQueueTest`, `TeamsWeekTest`, `WebPageTest`, `TrialsAndPrioritiesTest` | Elections wait 2 s, not 0.25. | None harms a coordinator. They no longer notice by chance a leader that stalls for a second. |
| `EarlierRunsTest`, `RealMachinesTest` | A deadline of 15 s, not 1, and a wait for a newcomer to listen | Both only make sure of the test's premise. |
| `DatabaseTest`, `WindowsAndGroupsTest` | The JVM's threads and other runs' tasks are not counted. | The same limits |
| `SievedScansTest` | It leaves out the scans for samples. | They were not reported before, and the run's record leaves them out too. |
| `WarehouseContract` | It looks at the file's parent, not at the staging folder. | That method is gone, and nothing relied on it. |
| `Seeds`, `Churn` | Late copies, with dice of their own, and absent machines, off by default | They add to the workload. |

The other changes follow a signature or a wording, choose ports or the order of classes, or ask for more.

## A bug that the check found

A queued run's second plan (56875761) passed over the readable copies of a late machine, but not over its unreadable ones. If that machine had only one copy, and that was cut short,
the run failed with "7.parquet is not a readable Parquet file", although every pinned copy was sound. Our first try missed it, because a machine that also has
readable copies is left out whole. The mend puts both kinds to the same test. With it the same cluster published the right sum.

## What did not break

| Change | Trial | Result |
|---|---|---|
| A filter skips branches of a union (8a1a930d) | 90 random pipelines on three workers, against `reckon reference`. They had NULLs, collations, other spellings of numbers, mixed types, outer joins, subtotals and numbering. The rule applied in 12 of the first 30. | 88 were equal. Two were refused, for a collation beside `next_number`. |
| The same | 11 written for errors, checks, numbers and collations in a contradicted branch | Seven were equal, and four failed as the reference did. |
| Packing (5f7b5117) | 4,000 values of up to 3 MB with mixed stretches, half of them ending at a stretch's edge | All came back whole. |
| Key stores (cf2e4a31), and clients without public authorities | A cluster with TLS, and a worker and a client of another authority | Both strangers were refused. The cheaper wrapping concerns PKCS12, and the only store that is written is JKS. On loopback the client had been let in, since the API has no TLS there. |

3b1cd879, a3da32a7, 3dac1058, c7a87a9f, 70dba38d, e1e6f929, 09e343a4, cbbd4c69 and 05656c67, which changes only a benchmark, were only read. We found no wrong answer or loss in them.
