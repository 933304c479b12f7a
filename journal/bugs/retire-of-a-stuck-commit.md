# `retire` of a committed run hung, and then told a false outcome

**Found by** an independent tester (a model), who read it. Its owner then showed it on real processes.

**How it showed.** A night was committed and had lost its staged files and its input. `retire` did not return, and status called the run retired. After the `void` that status advised, the
command exited with 0 and said that the numbers stay used. The next night got those numbers, as is right after a `void`.

**Cause.** The ledger began the retirement of any committed run, but only a published one is ever deleted.

**Fix.** The ledger refuses it, and names `void`. The route first waits up to 3 s, as `output` does, since its caller may have seen the manifest before the ledger has noted it.
An abandoned adoption is now retired only once it is published, which is when its files went before.

**Weighed.** The request could wait for the publication. But an operator who retires a stuck run wants to be rid of it, and would wait for nothing but their own next command.

**Cost.** A script that retires a run which is held up after its commit gets exit 2, where it used to wait.

**Test.** `UnpublishedTest.itIsRetiredOnlyOnceItIsPublished` and `LostStagingTest.runThatCannotBeMadeAgain...`.
