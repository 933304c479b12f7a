# A check returned rows, and the night was published

An independent tester (a model) found it in 0.9.0. A check listed a file of rejects through a macro that guards with `error`. It returned a
row, and the run succeeded.

**Cause.** `Findings` let a check return rows if it called `error` and nothing in its plan picked rows. That guessed at the author's intent,
and a file can have been picked before the run.

**Fix.** A check's rows fail the run unless they hold only verdicts, which can say nothing. `Findings` and the tracing of columns in
`ErrorCalls` are deleted. Twelve forms that the tests let pass now fail, with a message that says to select nothing but the call.

**Test.** `ChecksTest.fails`.
