# A dedup could take twice its memory if keys repeated late

- **Found by** a developer (a model), from reading.
- **How it showed.** In a test, 200 MB of rows whose second half repeated the first overflowed a heap of 290 MB.
- **Cause.** A dedup looks at the share of repeats each time that it has grown fourfold. If they began after the last look, its end copied every contested row while it still held them all.
- **Fix.** The end counts the contested rows first. Above 30% it moves all rows into the table of winners, and lets go of each chunk as it goes.
- **Test.** `LateRepeatsTest`
