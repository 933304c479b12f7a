# A subtotal without a label was a record

**Found by** an independent tester (a model).

**How it showed.** `,,6` below 1, 2 and 3 was summed with them.

**Cause.** Without a label a sum counted only from ten addends, since records may have gaps.

**Fix.** Three addends are enough if the line is the first to lack its first field, and the first with each of its other gaps. It is [still a record](../guesses-in-text-files.md#totals) otherwise.

**Cost.** A file's first record without an id and texts is refused if it happens to be the sum of the three to nine above it.

**Test.** `KnownInputIssuesTest.aSubtotalWithoutALabelIsNoRecord`, of which the rest is expected to fail
