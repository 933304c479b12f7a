# A large file with the customer Total Oil was refused

**Found by** an independent tester (a model), before 0.19.0 was released.

**How it showed.** Two random files of `who,note,kg`, in which a tenth of the records were `Total Oil`'s, failed with "`Total Oil,,78` is the total of the lines above it". Release 0.18.0 read both.

**Cause.** Once [the budget of four tests](total-among-look-alikes.md) was gone, each such record was compared with the sum since the last one. Among thousands, one is equal by chance. Each piece also read all records above it for that, so the work grew with the square of the file's size.

**Fix.** `RecordsAbove` counts how often each label stood on a line that was no sum. After four such lines it is a name, and is tested only if it is large beside all above it. A bare label such as `Total` never becomes a name.

**Cost.** A small subtotal passes if four lines with its very label were no sums, as it did in 0.18.0. A customer called just `Total`, or one whose name differs in every record, can still be refused by chance and still has each piece read all above it. `only_records = true` ends both.

**Test.** `CsvEndLinesTest.aCustomerWhoseRecordsWereNoSumsMayMeetOne`
