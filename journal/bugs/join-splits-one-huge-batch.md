# A join ran out of heap while it split its rows to disk

- **Found by** an independent tester (a model). 0.7.0 has it too.
- **How it showed.** An anti join by `(depot, ticket)` failed for Java heap on workers of 768 MiB, once an earlier night had 3.2 million rows of one depot without a ticket.
- **Cause.** It was not the NULLs, but the size that they gave one task's right side: its rows fitted in memory, and their index did not. They had been joined into one batch by then,
  and `KeyParts` takes 16 arrays of a batch's length, which no budget counts.
- **Fix.** `KeyParts` cuts what it is given into batches of 4 MiB. That serves every operator that splits by key.
- **Test.** `KeyPartsTest`
