# No circles between packages

## The problem

`ModuleBoundariesTest` compared only the top-level packages. Below them, eight packages of `sql` formed one circle, and
three of `plan` another. In the best order that a search found, 73 imports in `sql` and 5 in `plan` pointed upwards.
The planner had one too. It went when `Planner`, `Rewriter`, `ScanFilters` and `ReadFields` got a package `driver` above
the rules (e745be44).

## `sql`

There were three causes.

- **The root package was both the bottom and the top.** It had `Sql` and `Refusal`, which everything uses, and `Databases`,
  which gathered macros from the rewrites that call them. The macros and native functions now have a package `builtin`
  below `database`, and the rewrites stand above both.
- **`bind` held the state of `lower`.** `Context` and `Steps` moved down, with `Clock` and the guards of marked casts.
- **`Restrictions` held small things that others needed.** They became `text.Calls` and `script.Variables`.

Two other ways were considered, and not built:

| Option | Why it lost |
|---|---|
| Give `Databases` its macros as an argument | `BuiltIns`, `ZoneTable` and `SideSessions` open databases from low layers, so the argument would have to reach them all. A caller could also open a database without the guards. |
| A bare database below the dialect, and the assembled one above it | `BuiltIns` lists the functions that a pipeline sees, and so needs the assembled one. |

The price is that a mend and its macros are in two files. Six quantile macros used to be made by running the rewriter on
sample calls; now both call `QuantileMacros.formula`. The 47 statements that prepare a database are the same before and
after, byte for byte.

## `plan`

`RunProfile`, `Receipt` and `Publication` are made of nights and claims, so they stand above both, in `published`.
`Scanned`, `FileRead`, `UniqueIndex` and `KeyColumn` are parts of `TaskReport` and `Pipeline`, and moved beside them.
No class was renamed, and stored types are named without their package, so no format changed.

## The test

Each package is now a slice of its own. The old rule stays, since two families of packages can need each other without
any circle between their members. A planted pair of packages shows that the new rule can fail.
