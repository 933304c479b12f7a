# CSV with two meanings was read in one

**Found by** developers and independent testers (models). The manual admitted all but the last. Each was published with exit 0.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| `"c:\\dir, x"` kept both backslashes | Only Spark's file name raised the doubt | The field does: quoted, and with every backslash and quote escaped. A Windows share or JSON is not so | `CsvChecksTest.sparksEscapesAreReadOrRefused` |
| `,30` under `a,10` and `b,20` was a row, and so were subtotals without a label | Only the number of addends counted as evidence | So do groups that each end in their sum, and a last line that alone lacks a first field | `CsvEndLinesTest` |
| A second table of texts became records | Nothing looked at blank lines | A line below one is refused if it has the header's style of letters, and not the records' (`SecondTable`) | The same |
| `1.250` throughout a file with tabs was 1.25 | Only semicolons raised the doubt | Dates with dots do too | `CsvChecksTest` |
| Under `store_rejects`, a line inside a rejected text became a row | A broken record ends with its line | If a later line closes its quote and a row lies between, the run fails (`BrokenQuotes`) | `CsvChecksTest.theLinesOfARejectedRecordAreNoRows` |

A record that is taken for a total had no way on but an edit. `only_records = true` is one. 

## What went wrong

An independent tester (a model) broke the first version, though our generated files had shown nothing.

- A sum of four digits was taken for proof. With a price list, 19.99 and 19.99 make 39.98, and 3 of 12 nights of 900 depots were refused. That rule is gone.
- Sparing a last record with an id like the others' billed the numbered total `5,,105`. That is gone too.
- A closed list of words after `End`, and a sum for any words after `Subtotal`, billed `End of transmission` and `Grand total incl. VAT`. Now a closed list spares the names instead, so a miss is a refusal.
- Trailers such as `99`, a total under a folder's key, double spacing, inch marks and `Koeln` for `Köln` were refused. Each has its test.

Of 6,000 generated clean files and 168 variants of three samples, none is refused that 0.5.0 read, and none has other types or another count of rows.

## What cannot be fixed

In each row the bytes are the same and both meanings are ordinary, so a refusal would stop sound nights.

| The file | One meaning | The other |
|---|---|---|
| `Acme,Kiel` above `Beta,Ulm` | Two records | A header, as `Name,City` is. Every file of texts with a header has this form |
| `Acme,Kiel`, a blank line, `Depot,Manager` | A second table | A customer called Depot |
| `A1,Kiel`, `A2,Ulm`, a blank line, `Other,Bonn`, `A3,Ulm` | A second table about the same codes, as `Shipment,Hub` would head one | A record without a code. This one is refused, since few tables have a blank line just there |
| `a`, a tab, `1.250`, and no other number or date | Kilograms from a scale | Euros from a German sheet |
| `,,6` between records, below 1, 2 and 3 | A subtotal | A record without its texts. A night has thousands of those, and small counts often add up |
| `Delta,,6` at the end, below 1, 2 and 3 | A total in a language that we lack | A customer. This one is refused, since a file has only one end |
| `01/02/2027` and no day above 12 | January | February. This is refused too, as is `1.250` beside semicolons |
