# An exact number passed as a true DOUBLE

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** A bill had 1.67 for the tax in a gross 10.05, without a refusal, if the price had gone through `round(price::DOUBLE, 2)`, `fsum`, `product`, a list, or a struct that also had a true DOUBLE. `repeat(1 / 3, 1)` did the same.
Looking for the rest of the kind, we found that `round(a::DOUBLE - 1000, 2)` gave 0.00 for 1000.005, and that `3 * 1e-1 = 0.3` was false.

**Cause.** The audit failed closed only for quotients. Any function that it did not know made a true DOUBLE of exact numbers, and a sum or product of their DOUBLEs counted as free of error.

**Fix.** Only listed functions make true DOUBLEs of exact numbers, and any other loses the fraction, so a bill that rounds its result is refused. Roundings, lists, structs and casts keep a given number, and `fsum` and its kin are sums.
A sum or product of given DOUBLEs has the origin `UNDIVIDED`, whose fraction counts as a quotient's does.

- Calling those `COMPUTED` was less code, but would have refused reports that round `x::DOUBLE * 2` in a statement that runs whole.
- A struct has one origin for all of its fields. With both kinds it counts as given, since reading a true DOUBLE by its digits harms nothing that is promised. An origin for each field would have had to pass through every operator, and the audit of whole statements.
- A choice between a true DOUBLE and a number that was never divided stays a true DOUBLE. Otherwise `printf` of `coalesce(measured, list_price)` would be refused.
- We first called every DOUBLE of a table function lost, which refused `FROM unnest([3e-2])`. Now only an argument of 13 digits or more does, as for a macro's default.
- `k + 'nan'::DOUBLE` was refused at first, which `AsReleasedTest` showed. Arithmetic without decimals stays given.

**Cost.** Rounding, comparing or sorting such a sum or product now takes its twin, at about 0.4 microseconds a row. A bill is newly refused where it prints one unrounded, or rounds it after a list or in a statement that runs whole. So is one that rounds `product`.

**Test.** `TwinsTest.anExactNumberStaysExactAsADouble` and the two after it, and `LostFractionsTest`.
