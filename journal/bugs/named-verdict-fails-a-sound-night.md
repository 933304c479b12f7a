# A named check of verdicts failed every sound night

An independent tester (a model) found it. `SELECT CASE WHEN total < 0 THEN error('negative') END FROM invoices` passed as a bare check, and "found 3 rows" once it had a name.

**Cause.** A named check is a table and a check that reads it, and only the second was asked whether it holds verdicts.

**Fix.** `Checks` remembers which tables hold only verdicts. A `WARN` check of verdicts is refused, since it would warn of every row.

**Cost.** That refusal.

**Test.** `ChecksTest`, in the cases that begin with `CREATE CHECK named`.
