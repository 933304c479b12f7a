# `output` of a large run never ended while the warehouse took no writes

**Found by** an independent tester (a model). It came with 0.6.0.

**Cause.** Each leader that cannot write hands over after 15 s, and `output`, which reads every byte, started anew under the next.

**Fix.** Reads that began within those 15 s end before the handover. Later ones do not put it off, and are in time under the next leader.

**Cost.** If only this leader cannot write, runs wait for as long as that read takes. A store whose writes hang still changes leaders, since its reads may hang too.

**Test.** `HandOverClockTest` holds the rule. It was written with the fix; the tester's case was rerun on real processes.
