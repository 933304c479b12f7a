# Large nights that came together were all refused as too large

An independent tester (a model) found it. Six nights, each within the limits, were listed side by side. All got exit 2, tonight's high one too.

**Cause.** Turns of planning took no account of files, and the check of the heap blamed every planning that was under way.

**Fix.** A request waits for [room for its files](../room-for-files.md), of which a higher priority may take more.

**Cost.** Large nights are admitted partly in turn.

**Test.** `FileRoomTest`.
