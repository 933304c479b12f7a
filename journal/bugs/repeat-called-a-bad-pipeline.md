# An unchanged repeat of a key was called a bad pipeline

- **Found by** an independent tester (a model).
- **How it showed.** HTTP 400 or exit 2, which a scheduler takes as final, for a key whose run was open or published: when equal submissions of a waiting roll-up overlapped, when that roll-up was repeated on a
  copy of its input, when the input's mount was empty, and when the nights that a roll-up had read were retired.
- **Cause.** A repeat is bound before it is compared, and whatever the binder refused was passed on as the request's fault.
- **Fix.** `SameRequest` compares SQL and variables without binding: with the stored request of an open run, or through the digest and the input record of a committed one. If they are equal, the answer is 409,
  "cannot be compared with it now". The loser of the overlap joins the winner's run.
- **Left.** The roll-up whose nights are all retired gets that 409 for good, and not its old result. A committed run's time zone is known only inside a hash that needs the bound plan, and guessing that it is the same would hide a change.
- **Tests.** `AdmissionTest.anUnchangedRepeatIsNeverCalledABadPipeline`; `EarlierRunsTest.aRollUpWhoseOnlyNightIsRetiredCanBeRepeated`, expected to fail
