# One number for several invoices, and a hash for a number

An independent tester (a model) looked the series up in a correlated subquery, and got the invoice numbers 1, 1, 2, 2, 3, 3.
DuckDB runs such a subquery once for each distinct value of the outer columns, so the tally saw each `n` once.
`JoinReader` now refuses `next_number` under the join that brings such a subquery's results back. The first version looked for a read of the
distinct values, and missed the plans in which DuckDB joins the inner table directly. Counting the outer rows behind each
draw would also work, but the call can always stand outside.

Looking for more of the kind, the engineer found that `'no ' || next_number('D', 1)` published `no 2475842311702748857` and drew nothing.
The macro expands to a call of `hash`, which DuckDB computed as it bound. That hid for half of all series, whose hash
does not fit a BIGINT. The call now has an operand that always fails, so it cannot be folded.

A join after the numbering can still copy a number to several rows. That equals the reference, and cannot be told from an invoice's lines.

Tests: `ShownNumbersTest.outerRowsCannotShareADrawInASubquery`, `aCallOnConstantsIsDrawnToo`.
