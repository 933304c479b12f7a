Superseded by [billing once by declaration](../billed-once.md).

# Another version of a price list passed for other events

**Found by** two independent testers (models), one after the other, in [the fix for filters that exclude each other](window-beside-a-check-loses-a-day.md). No release had it.

**How it showed.** The same shipments were billed again with exit 0 after `version = 1` became `version = 2` on a larger price list that had a check.

**Cause.** Filters that exclude each other were taken to pick other events of whatever source they test.

**Wrong guess.** That a price list can be told from events by how it is joined and dated. The second tester's lists were joined by a range, by `ASOF`, and by zone and band.

**Fix.** Such filters count only if their source is the night's only one.

**Cost.** Events beside their customers are refused as in 0.7.0 (`PickedRowsTest.eventsBesideCustomersMayBePickedApartToo`, expected to fail).

**Test.** `PickedRowsTest.norOfBandsOfPrices`, which failed before.

**Open, also in 0.7.0.** My first test had no check of the whole list, and billed twice with the fix too: the samples then show other rows of the largest source, as they do for another region's events beside
the same customers. No fix was tried. `PickedRowsTest.norOfThoseWithoutACheck` is expected to fail.
