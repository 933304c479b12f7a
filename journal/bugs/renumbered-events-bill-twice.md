Superseded by [billing once by declaration](../billed-once.md).

# A day's events are billed again under new ids

**Found by** an independent tester (a model). **Open.**

**How it showed.** The settlement ran on 100,000 events, and then for the same day on 120,000, whose export had handed out the event ids anew. 4,337 of 4,355 lines were invoiced again, with exit 0.

**Cause.** New values in every id show other events, and `shipment_id` has too few values to be an id.

| Considered | Why it lost |
|---|---|
| Kept times outweigh new ids | That night has 57,989 distinct times in whole seconds, most within one day, so a true second batch shares most of them by chance |
| Only times with fractions of a second do | Its test was written, but this night has none |
| Count columns with fewer values as ids | The customers of a quiet batch would be one, and they never change |

The fix left to try is a sample of each time paired with each column that could be an id. Earlier nights do not have one.

**Test.** `UndecidableNightsTest.aDaysEventsAreNotBilledAgainUnderIdsThatAreHandedOutAnew`, expected to fail.
