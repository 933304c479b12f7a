# Second readings of the tests that changed in 0.20.0

A test may only be replaced by one as strict, and someone who did not write the change must check it. A second reader (a model) read all 58 existing test and simulator files
that changed between `1116d17f` and `07acffe7`. Five had lost something, and have it back. None of that showed a bug. A verdict comes from reading unless it names a run.

## Weaker, and made strict again

| Test | What was lost | Now |
|---|---|---|
| `RescuedNightsTest`, and every night with a faulty store | Seed 31 left the staging of a run whose admission was lost. The checker then added entries to the log before it looked at anything, so no rescued night had to settle without them. | The night first settles unaided. Only the staging of a lost run whose number is ahead of the log is excused, and that must go once the log has passed it. The 150 seeds pass, and the test fails if `Book` never gives up an unknown run. |
| `CorrectedCopyTest` | It waited until the file was at rest, so the old case, a file that has just been written, was no longer played. | Two more rows do not wait. The rest of the rewrite is stricter: both kinds of list, and a rewrite with equal bytes. It calls `withComparedCopies` itself, so it would not notice if planning stopped doing so. |
| `NamespacesTest` | A deleted copy had to come back byte for byte. Only its size and sums were still compared. | The bytes are compared again. Damage is now mended by the run's check and not by a refresh, which `DamagedOutputTest` shows on real processes. |
| `ProjectLimitsTest` | The refusal of a series that is held up had to name its way on. | It must again, in the case that is left. |
| `CarriedBalanceTest` | An expected failure went from `containsExactly` to `contains`. | No other run may be stale. |

**On seed 31 the checker was wrong, and not the system.** `LedgerView.fateOf` calls a run that it has not heard of open, since a stale view would otherwise delete a live run's files.
So after a rescue such staging stays until the log has grown by the lost entries. That costs room for a while, and no row.

## Sound

| Test | Verdict |
|---|---|
| `RecoveryTest`'s seed 540 | Rightly removed. With `retakeIfOvertaken` switched off, that night still passes, and has no void. `OvertakenSurveyTest` then fails. **It is narrower:** it is older than the removal, and scripts a half-written record, not a deposed leader's void. A search of 150 s on two cores, from seeds 0 to 2,999 and not finished, found no night to take the seed's place. |
| `MeaningTest`'s join before a union | The rule changed on purpose: such a join can repeat a number, as a row of `RepeatedNumbersTest` shows. The test allows the repeat check alone, so a check for lost rows still fails it. |
| `LostFractionsTest`'s two refusals | As strict. The old test was named "exact or refused", and both rows were expected failures with a wrong cent. The refusal and its way on are asserted, and the changelog has them. Those two bills are refused, not made exact. |
| `ProjectRulesTest` | It asserts a new refusal, which also meets sound use: `b/INV`, started at 40, needs `series separate` once. That is a cost, and the changelog has it. |
| `HeldNightsTest`'s stall | It moved to `RestoresTest`, with longer stalls, errors, and at most 250 s of work. |
| `PreparingLimitsTest` | Six wrappers went, and their assertions stand or are stricter. The pass beside a small task lost its 10 s, but must now end while that task is held. The restarting worker comes back once the pass is held, not after 180 s, so a long wait is not shown. |
| `KnownInputIssuesTest` | Both mended cases are in `CsvEndLinesTest`, in both directions. A narrower expected failure stays. |
| `RolesTest`, `LeftOutTest`, `RepeatedNumbersTest`, `UndeclaredColumnsTest`, `LongNamesTest`, `AfterAFailedCheckTest`, `CorrectionLimitsTest` | Each removed wrapper's case is now asserted plainly. What is left of a bug has an expected failure. |
| `TestCluster.backUp`, `DamagedFolderTest` | A copy of a running member takes the mark first. No crash leaves it ahead of the log, and new cases damage just that. |
| `Rules`, `RecomputedTablesTest`, `StoriesTest` | The models follow a new refusal, a wider rule of staleness and a new field. |
| The other files | New cases, new arguments, or new parts of the simulator. No assertion went. |
