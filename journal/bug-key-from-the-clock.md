# A key from `now()` or a random order guarded nothing

- **Found by** an independent tester (a model).
- **How it showed.** With an index on `shipment || now()`, the same file was billed twice.
- **Cause.** Only `next_number`, `random` and `uuid` counted as drawn, and only as arguments.
- **Fix.** `Derived` also follows the run's instant through casts, sums, concatenation and hashes, and random values through a window's order.
  A day or month of the clock stays a valid key. So any other function, such as `strftime`, is taken to give a period, and is the author's choice of key.
- **Test.** `IndexTest.keysThatCannotBeComparedAcrossRunsAreRefused` and `theRunsPeriodMayBeAKey`
- **Wrong guesses.** The first version looked for the clock in the plan, where it is already folded into constants. The second missed `||`, whose operands DuckDB evaluates itself, and `coalesce`.
