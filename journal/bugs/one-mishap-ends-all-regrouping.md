# One mishap while rows are regrouped fails `prepare`, and ends all regrouping

**Who found it.** An independent tester (a model), before the release.

**How it showed.** Stored work was deleted while a pass regrouped it. `prepare` exited with 1 and blamed the mounts, and no later pass of that pipeline regrouped anything under the same leader. A disk that was full for a moment had the second effect too.

**The cause.** The leader took one empty look at the shelf for a worker that writes to another place. And it remembered any pass whose lots had all failed, so that a watch would not repeat a hopeless one.

**The fix.** The leader has one file stored again before it blames the place. It gives up on regrouping only when a lot did not fit in memory. A watch beside a disk that stays full now tries its lots at every pass.

**The tests** are `RegroupedNightTest.aShelfThatIsEmptiedWhileItIsRegroupedCostsOnlyTime` and `LotDealingTest`.
