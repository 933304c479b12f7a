Superseded by [billing once by declaration](../billed-once.md).

# The second night of fees cannot replace a wrong night

**Found by** an independent tester (a model). It came with 0.8.0, and is open.

**How it showed.** After one night of fixed fees, the next was run with a wrong date and folder. Its correction with `--replaces --again` was refused as a second bill of the first night. 0.7.0 ran it.

**Cause.** The `--again` that a correction needs for its new date no longer lets it bill another run's very rows under another label: that had billed a late depot's file twice. Until one night has shown that the fees are due again, the two look alike.

**Fix.** None: the second bill was worse. Once any other night of the fees has run with `--again`, the correction passes.

**Test.** `UndecidableNightsTest.theSecondNightOfFeesMayReplaceAWrongOne`, expected to fail.
