# A rebuild guessed which correction a night had read

- **Found by** two independent testers (models). One case was in the known issues, without a test.
- **How it showed.** A list of holds was corrected or extended while a night was open. `index adopt --unverified` then claimed as many keys as the night had billed, but others. With a `high` run it did so even where the night's record was whole.
- **Cause.** `PastView` [inferred from priorities and admissions](rebuilt-night-sees-a-later-correction.md) whether the night had seen such a run. A night can be planned again at its turn, so that order proves nothing.
- **Fix.** The inference is deleted. The summary in a run's commit already lists the runs that it was shown, and outlives a restore, so that decides.
  Only a night that reads its own tables has no such list. `KeyTrials` computes its keys for each moment at which it can have been planned, and keeps those with the recorded count and the surviving tables.
  If they still differ, the adoption is refused, also with `--unverified`, until a copy of the SQL names the run.
- **Test.** In `RebuiltClaimsTest`: `aNightIsRebuiltWithTheCorrectionThatPassedItInTheQueue`, `theCountOfItsKeysTells...` and `whereNothingTellsWhatItHasSeenTheOperatorNamesIt`.
  `aNightIsRebuiltWithoutACorrectionThatCameWhileItRan` now demands the right keys without the flag, where it expected a refusal.
- **Cost.** Such a reader's keys are computed once more for each run in doubt, and once for none.
- **Wrong guess.** The earlier entry held that only a new record in the commit could settle it. The record had been there all along, for `show`.
