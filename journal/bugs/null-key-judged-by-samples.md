Superseded by [billing once by declaration](../billed-once.md).

# Repeats with a NULL in their key were judged by samples, wrongly in both directions

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** With the key `(shipment, leg)` and empty legs, ten repeated shipments among 20,000, or 270 corrected ones of 300, were billed again with exit 0. With the key
`(depot, ticket)`, one new row without a ticket beside rightly left-out repeats needed `--again` every night. And once a key was widened to a column that an earlier night lacks, with
`union_by_name`, all of that night was billed again.

**Cause.** The run counted the repeated keys exactly, and the ledger then asked the samples whether the input shared any row. They miss a small overlap and any changed row, and
say nothing about which rows overlap. An earlier `(7, NULL)` was not compared with `(7, 1)`.

**Fix.** `(7, NULL)` twice is a second bill and `('north', NULL)` twice is not, and nothing in the keys tells which. So the exact count refuses, until the user has said once with `--again` that such rows are new.
After that only [input that is sent again](null-key-consent-too-wide-and-too-narrow.md) is refused. With `union_by_name`, a row also counts if the rest of its key was only ever billed with a NULL.

**What lost.** To guess from how many rows share the rest of the key: that publishes on a guess. To take any earlier NULL for a wildcard: one manual charge of a depot would then match all of its tickets.
To accept a night of 0.7.0 with such repeats as the user's word: it may be the very second bill.

**Cost.** A pipeline whose rows rightly lack a part of their key needs `--again` once, so the earlier script for [that case](new-row-with-a-null-key-refused.md) meets one refusal.
From then on a few resent rows of that kind are billed again (`UndecidableLookupsTest`).

**Test.** In `LeavingOutTest`: `oneSuchRepeatAmongManyRowsIsRefused` and `aRepeatedKeyWithANullNeedsAgainOnceAndIsThenRefusedOnlyInTheSameFiles`, which failed before, and `soIsARowThatWasBilledBeforeItsKeyGainedAColumn`,
of which only the tester's script was seen to fail before.
