# Bad rows were dropped without a table or a limit

- **Found by** an independent tester (a model).
- **How it showed.** `read_csv(..., store_rejects = not false)` left out bad rows, but published no `reject_errors` and ignored `--max-rejects`.
- **Cause.** `RejectTable` took any short value that ends in `false` for false. The reader computes the value.
- **Fix.** Only the bare word counts as false.
- **Test.** `RejectTableTest`
