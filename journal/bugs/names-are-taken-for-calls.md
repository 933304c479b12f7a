# Names were taken for calls of other functions

- **Found by** independent testers (models).
- **How it showed.** A table macro or an alias named `split` or `variance` was refused. Beside a macro `count`, so was `count(*)`, and beside one named `trim`, so was `trim(LEADING ...)`.
- **Cause.** Rewrites took any name before a bracket for the scalar function.
- **Fix.** They share `HidingMacros.namesTable`. The spellings of `count_star`, `ltrim` and `rtrim` are left alone. `position(a IN b)` and its kin are refused by name beside such a macro, since one with a single parameter would silently get `a IN b`.
- **Tests.** `HidingMacrosTest` and `AsReleasedTest.aRewriteChangesNoNameAndRefusesNothingSound`.
