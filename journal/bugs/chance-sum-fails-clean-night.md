# The search for subtotals failed clean nights

- **Found by** an independent tester (a model) of that fix.
- **How it showed.** Of nights with 100 depots, small counts and an optional first column, most failed: some record without a customer equalled the sum of the few above it. No option got past it.
- **Cause.** [The new search](subtotal-billed-as-a-record.md) used the rule for a file's last line, which takes one to three addends, on four lines of every file.
- **Fix.** Between records, a total without a label needs ten addends. A shorter one is a record again, and is in the known issues; a report's last total is still found at its end.
- **Test.** `CsvEndLinesTest.aRecordWithoutItsTextsThatIsTheSumOfAFewIsARow`
