# A format that ends in `MEZ` was read as UTC

- **Found by** an independent tester (a model) of that fix.
- **How it showed.** `2027-01-04 23:30 MEZ` was billed on 5 January in Berlin.
- **Cause.** [The fix for a literal `Z`](instant-read-as-local-time.md) took the last letter of a word for it.
- **Fix.** The `Z` must not follow a letter of the format's own text.
- **Test.** The case `csv-formats`
