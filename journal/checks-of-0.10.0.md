# Checks of the changes for 0.10.0

A fault test may only be replaced by one as strict, and someone who did not write the change must check it. This is that check, of every
line of a test that was removed or altered from 0.9.0 (043a764d) to 7af082dd. It was done by reading, except where it gives a figure or a message.

## Tests that had become weaker

| Test | What changed | What was done |
|---|---|---|
| `LearntPricesTest.frequentLossesOnFastLinksDo` (a19cf7e2) | The priced plan had to beat `keep`, and may now take 1.1 times as long. Measured: priced 36.5 s, `durable` 36.5, `keep` 34.1, `stream` 54.3. | **Open.** Spare copies made `keep` faster, and the prices do not know of them, so they choose the mode that is 7% slower. The test now even requires that choice. The old assertion can return once the prices count spare copies. |
| `AccessLimitsTest` | The known issue that went was also the only test of a browser's login. | `RolesTest.aBrowsersLoginCanOnlyRead` has it again. The table of roles also lacked `/analysis` and `/output/verified`. |
| `RandomNightTest.aSeedReplaysItsNight` | It ran only with a faulty store. | It runs with and without. |
| `BucketInputTest.workersShareTheSurvey...` | The workers surveyed exactly 68 files, and now at least 204. | Left. That is all of the files, so it asks more of them, but nothing bounds the files that are read twice. |
| `IndexTest.yearsOfNightsAreOneSource` | It no longer counts 2,500 paths. | Left. The source has one path now, and its files are chosen outside the binder. |

## Tests that follow a changed promise

`output` no longer reads every byte, and admission opens no earlier run's files. So `DamagedOutputTest` finds silent rot with `--verify`,
`LongOutputTest` asks `/output/verified`, and in `EarlierRunsTest` the reader of a lost file fails where it was refused. Their limits and timing are
unchanged, and new cases cover another version and the idle check. A repeated key is now only seen to be refused for rot that is already known.

## Tests that are as strict

- **The commit as a state machine.** `CommitDeadlineTest` has its three cases in `StepsTest`, and `HangWatchTest` its two in `HealthTest`, which adds the
  hand-over. `ConfirmationsTest` and `HandOverClockTest` moved whole. `CustodyTest` waits for the machine, with the same assertions after it.
- **The endless runs** of `FormerLeadersLogTest`, `LostStagingTest`, `OldLedgerTest`, `RefusedWritesTest` and `LateDamageTest` had to change, since runs of
  different series no longer queue. Each still holds up the run behind it.
  `WarehouseIdentityTest` (fe8e343a) only expects another reason for the same wait. A search for endless runs had missed it, so others may remain.
- **`LongOutputTest`** (0d6ca67c) holds the workers' reads as well, and no longer frees the new leader's before the answer. That is stricter.
- **The simulator.** `Promises` keeps each check and gains many. The new excuses of `RandomNight` need a fault of the store that has fired, and the
  old nights keep their seeds, because the new faults draw from generators of their own. `PromisesTest` only has the store vouch for its forged file.
- **The fault harness** keeps its seeds: dry runs draw theirs last. It leaves out only a trial's own status and staging. The new `DryRuns` is
  more lenient than `Clients`, since it repeats a refused trial until it passes or the time is up.
- **The ledger and the scheduler.** Format numbers, constructors and added cases only. `GridTest` follows the new threshold and keeps a case of each topology.
- **`PlantedFaultsTest`, 14 to 15 refusals** (a6181d46). The stories give 15: nine for the night that is sent again, one for the race, one for
  each of three corrections, one for the retired night and one for the late depot. The count is exact, and each refusal is still planted and must be caught.
- **`PausedStoreTest`** is sound. The locked read must be reached, the night must publish with the right number after the release, and only
  "within 20 s" is expected to fail. On a machine where a night takes 20 s anyway, it would not notice that the bug had been fixed.

## Roles, the record and the checks

No route or field was found that lets a role do more than `docs/team.md` says. A route is an operator's unless it is a GET or is opened, a relayed
request carries its caller's token, and kept answers and tickets belong to one caller. These faults were seen on a local cluster, the last two beside 0.9.0:

1. **`show` can leave out what a run read.** Files under `published/` are not among `inputs`, and `covers` is empty for a pipeline that reads its own
   earlier tables. A night that leaves out earlier bills and joins `published/rates/` names neither, and `not_recorded` is empty.
2. **A check no longer guards the statements after it.** With a check for texts that are no numbers, and a cast of them below it, 0.9.0 showed the
   check's row. Now the cast's error is all that is shown, in `reference` too. A broken unique index hides the checks as well, as it did before.
3. **The error is placed at the first check, even if that one passed:** `In check at line 2: ... The check at line 3 found 1 row`.

None of them publishes a wrong row. Checks with `LIMIT`, `random()`, `PIVOT`, recursion, a repeated column and `error` still pass, and so do 150 checks in one pipeline.

## Afterwards

A second reader, who wrote none of them, read the tests that changed after 7af082dd. `RefusedWritesTest` spoils the requests that the leader now makes, with the same assertions and limits.
`RepeatedKeyTest` and `LastingClaimsTest` expect a failed run where they expected a refusal, with the same message. `LastingClaimsTest` is narrower by design: it needs the second night's keys to lie
within the damaged claims, since other nights no longer open them.

Of the three faults above, the error no longer names a check that passed. The reference run reports a check before a later error, but a cluster still does not. `show` now lists `covers` as not recorded, and still cannot name those runs.
