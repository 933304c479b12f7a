# `output` of a large run never ended while the warehouse took no writes

Superseded by [a slow store](../leader-and-a-slow-store.md).

**Found by** an independent tester (a model). It came with 0.6.0.

**Cause.** Each leader that cannot write hands over after 15 s, and `output`, which reads every byte, started anew under the next.

**Fix.** Once the leadership has come back to a coordinator that still cannot write, and no run is open, reads that began within those 15 s end before the handover. Later ones do not put it off, and are in time under the next leader.

**Tried first.** Every such leader waited for its reads. A second tester (a model) showed that one which alone could not write then stayed in office until tonight's run had failed.

**Left.** `output` takes one round of leaders longer. With a run open it still starts anew, until that is cancelled. A store whose writes hang still changes leaders, since its reads may hang too.

**Test.** `HandOverClockTest` holds the rule. It was written with the fix; the tester's case was rerun on real processes.
