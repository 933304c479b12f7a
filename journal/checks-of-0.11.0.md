# Checks of the changes for 0.11.0

A fault test may only be replaced by one as strict, and someone who did not write the change must check it. This is that check, of every
line of a test that was removed or altered from 0.10.0 (6647c56e) to 3e7398b7. It was done by reading, except where it gives a figure or a message.
No fault test lost a limit, a seed or a part of its workload.

## Tests that had become weaker

| Test | What changed | What was done |
|---|---|---|
| `LearntPricesTest.frequentLossesOnFastLinksDo` (1e315dfa) | `auto` must beat `keep` again, which closes what the last check left open. But it no longer had to beat `stream`, or to make most edges durable. | Both are back (e119a7d9). |
| `EdgePricesTest.fastLinksAndDisks...` (d196045e) | Both edges had to be durable. The new prices keep the second, and the test then said nothing of it. | It names both modes. |
| `SnappyTest` | The vector decoders ran only on pages marked as numbers, which may now take another loop. | They run on both kinds. |
| `FilterOnCodesTest` | One more column is tested on its codes, and the limit of tested words rose from 120 to 200 for all. | Only that column may have 200. |
| `WindowsAndGroupsTest.aLargeGroupAndLargeFramesSpill` (fc26838e) | The expected failure of an ordered `string_agg` over frames of 901 had 200,000 rows. The test of its mend has 5,000, and compares them with the reference. | **Left.** At the old size it makes 180 million rows. On a loaded machine it had neither failed nor ended after about three minutes, and we stopped it. So that size is not shown to pass. |

## Tests that follow a new behaviour

| Test | What changed | Why it is as strict |
|---|---|---|
| `RealMachinesTest.eachNodeReadsOnlyUnderItsOwnRoots` | Input that only the leader may read failed in the scan, with exit code 1. The leader no longer surveys in the workers' place (bade7153), so it is refused, with 2. | It was the test of a scan's own check, so `KernelRunnerTest.aScanReadsOnlyUnderItsOwnWorkersRoots` now has that. This change was made during the check, and has had no second reader. |
| `SpreadSiteTest`, `ListedChecksumsTest` | For the same reason, a stale worker's share goes to another worker. | They also require a refusal if there is none, and that the leader's copy is not read. |
| `WindowsAndGroupsTest`: one `list` of 54 MB | The expected failure became a test of its message. | **It is not mended.** It moved from the known issues to the manual's limits. |
| `WindowsAndGroupsTest`: a sliding `mode` | It was expected to miss five times the time of `max`. Now 200,000 frames of up to 100,000 rows have 120 s. | Quadratic time cannot meet that. The old case took 29 and 25 ms against 22, which is too short to assert. |
| `WindowAbortTest` | It went. | `LargeGroupsTest` requires the error, and a right answer from the same engine afterwards. |
| `EdgePricesTest`, at a rate of 0.1 | All edges were durable. The first three still are, and the last three are left to spare copies. | It asks for both ends, though not where the mode changes. |
| `LearntPricesTest.noEdgeIsCopied...` | It was new, and failed as landed. It now asks about four of the eight edges. | Those are the edges that its name means. The two that are copied are the only edges of their stages. |
| `GatewayProbeTest.uploadsKeepTheirTurns...` | It went with its rule (16f9747a). | The rule lost on real machines. |
| `SpellingsTest` | It no longer looks for copies on its way. | It never asserted anything of them. |

The other changes follow a signature or a name, or ask for more.

## Bugs that the check found

| Bug | Found by | Mend |
|---|---|---|
| `date_diff`, or a BOOLEAN cast to an integer, failed with "nested too deeply" if Java lacked its operand, as for TIMESTAMPTZ. Two compilers each handed it to the other. | A pipeline against the reference, and then `MendsTest` and `TextCastsTest` | One of them restates it, once (187950f5). |
| Groupings that share finer groups ended in an internal error if one had two keys with the same expression. | Reading, and then a pipeline | The same commit |
| A coordinator that had lost the lead could end its process. The scrubber paused after that error, and the pause asked the scheduler, which threw it again. | `LongCutTest` | That pause asks nothing. |

## What did not break

Sixty-two small pipelines ran on four workers of 800m and were compared with `reckon reference`, on up to four million rows with NULLs, negative and
extreme numbers, NaN and dates before the year 1. They were aimed at clustered aggregates, subtotals, aggregates before joins, top ranks, `IN`, filters by bits and on codes,
planes, and sources whose last file of 300 has other columns than the first. We did not confirm from each plan that its rule was applied. Two failed, as above, and none gave a wrong row.
One differed in the sign of a median's zero, where a group has both signs. `--mount` and `diff` were right on one awkward example each. Split output files were only read.
Fifty-seven of them ran again on 35db727a, on three workers, where only that sign differed.

`UpgradedExamplesTest` failed with "Resource deadlock avoided" while two suites ran on one machine. Its cases run side by side and each locks a file, and Linux takes
two processes that wait for each other's files for a deadlock, whatever their threads do. That is not mended.
