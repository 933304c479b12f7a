# A list for `--expect` with a byte-order mark called its first file missing

- **Found by** an independent tester (a model).
- **Cause.** The mark, which Windows programs write, became part of the first path.
- **Fix.** It is dropped. A pipeline's text keeps it, since that text is part of its key, and the lexer already skips it.
- **Test.** `ExpectedListTest`
