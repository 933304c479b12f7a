# A macro named `error` switched an index off

An independent tester (a model) found it in 0.9.0. With `CREATE MACRO error(message) AS NULL`, a night published a claimed key, a repeated
key and a NULL key. A macro `concat(a, b)` made every indexed run fail to bind.

**Cause.** Reckon writes SQL of its own: an index's check, the report of a check, the limit on rejects, and the guards and mends inside a
statement. DuckDB bound all of it with the user's macros in scope.

**Fix.** `HidingMacros` renames each macro that has a built-in function's name, with the calls that the user wrote, before Reckon adds any
text. So no later rewrite needs to know. The limit on rejects is added earlier, and names its functions in full. A macro is refused if it
has an operator's name, or if an earlier view or macro calls the function that it hides.
A second tester showed that the first version published an unaliased column under the new name, and renamed `FROM range(3)` and
`* REPLACE` too. Columns now get their written names back, and those two are left alone. Where one name is used as both a scalar and
a table function in another way, as after a comma, the statement still fails to bind, and `system.main.range` is the way on.

**Test.** `HidingMacrosTest`, and two cases of `ChecksTest.fails`.

**Wrong guesses.** Refusing every such name would break pipelines with a harmless macro `age` or `product`. Naming each function in full in
Reckon's SQL would leave the next rewrite open to the same bug.
