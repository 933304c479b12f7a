# A key from `now()` or a random order guarded nothing

- **Found by** an independent tester (a model).
- **How it showed.** With an index on `shipment || now()`, the same file was billed twice. In 0.13.0 that still held for
  `strftime(now(), '%H%M%S')`, `second(now())` and `substr(md5(id || now()), 1, 8)`.
- **Cause.** Only `next_number`, `random` and `uuid` counted as drawn, and only as arguments. The first fix followed the instant through a list
  of functions, and took any other to give a period, since a day or month of the clock is a sound key.
- **Fix.** `Derived` follows random values through a window's order. The list of functions is gone. `InstantKeys` binds the pipeline at
  12:21:13.123 and 12:22:50.986, and computes each key's formula on made-up rows. A key is refused only if some row gives two values.
- **Test.** `IndexTest.keysThatCannotBeComparedAcrossRunsAreRefused` and `theRunsPeriodMayBeAKey`
- **Cost.** A pipeline whose indexed table reads the clock is bound three times.
- **Wrong guesses.** The first version looked for the clock in the plan, where it is already folded into constants. The second missed `||`, whose operands
  DuckDB evaluates itself. For that reason no list of functions can work: `id || strftime(now(), '%S')` arrives as `id || '07'`. Instants at the two ends of
  an hour would refuse the hour of `now() - INTERVAL 30 MINUTE`, so the two lie within five minutes. The third version first followed only a window's first
  argument, and a tester billed twice with `lead(began, 1, now())`.
- **Later.** Lambdas and statements that run whole were [mended](clock-key-through-a-lambda.md), and then 0.15.0 [replaced the examples](clock-key-between-the-instants.md).
