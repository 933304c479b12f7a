# A subtotal between records was billed

**Found by** an independent tester (a model); the manual admitted it. `Subtotal,,30` in the middle of a file added 30 to the bill.

**Cause.** Only the first two and last four records were examined.

**Fix.** `Subtotals` looks at the first 48 bytes of every row that passes the filters, without making a text, for the start of a label or
an empty first field. `Subtotal` or `Grand total` in the first field, with a gap, is refused at once. Any other suspect must be the sum
of the records above it, by the rules for a last line. That takes a second reading, so only four are tested, within 32 MiB: one refusal
ends the run, and a report shows itself early.

**What lost.** Accepting any run of rows above as the addends: with small counts, a customer called Total meets one in three times.

**Names that were spared too widely.** Another independent tester (a model) found that 0.6.0 billed `Subtotal Acme Ltd,,120.00` below its one record, and
`End of month,,200.00` below two. Any label that ended in a legal form or a period had passed for the name of a company or a charge. Now only a company
called just `Subtotal Ltd` or `Grand Total Ltd` does. A record such as `Grand Total Logistics Ltd,,9` needs `only_records = true`.

**Cost.** One table look-up for each of up to 48 bytes a row. A scan of 4 million rows of five columns went from about 1.0 s to 1.1 s on a busy machine.

**Test.** `CsvEndLinesTest.whatAReportAddsIsRefused` and `aTotalIsFoundBetweenManyRecords`, and `aRecordThatResemblesOneThereIsARow` for the other direction.
