# An `error` in a macro became NULL

An independent tester (a model) found it in 0.9.0. In a macro, `error('no rate for ') || zone` published a NULL charge.

**Cause.** DuckDB gives `error` the type NULL, and binds most calls on it to NULL. `ErrorCalls.refuseDropped` looked only at the statement's
own text.

**Fix.** It now also judges the bodies of the called macros, with their arguments put in, and calls of macros that are nothing but an
`error`. The reference run refuses the same.

**Test.** `ChecksTest.anErrorThatDuckDbDropsIsRefused`.
