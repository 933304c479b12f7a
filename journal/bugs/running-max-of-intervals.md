# A running `max` of intervals fell

An independent tester (a model) found it in 0.9.0. Over 1.5 million rows, it went from 72 hours back to 1 day.

**Cause.** A window that is spread over ranges merges with `greatest`, and DuckDB's compares months, then days, then the time.
`IntervalOrder` mended only the calls that the user wrote.

**Fix.** `ExprWriter` writes every `least` and `greatest` of such types as a choice by whole length, whoever put the call into the plan.

**Test.** `OrderAndIdentityTest`.
