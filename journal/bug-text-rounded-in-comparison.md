# The text 2.60 equalled 3, and noon its day

Independent testers (models) showed it through an alias, a window, a subquery, `unnest`, a grouping, a written cast to text, `IN [k]`,
`IN (SELECT ...)` and a constant formula, and for any text column against a DATE. In a statement that runs whole, `1.23457E+17` also became an id.

The guard took a cast for written unless it could show that it was not. That is now turned round: `ExplicitCasts` lists the positions of the
written casts from the syntax tree, and every other cast of a text in a comparison, a join condition or a search is guarded.
The first version read the SQL at the cast's position, and took `x::INT AS u, u = 3` for unwritten: DuckDB moves a cast to the position of the alias, macro or lambda parameter that it came by.

Looking for more, the engineer found three: JSON was never guarded; a DOUBLE does not see a difference in the 17th digit; and
`amount * if(getvariable('tier') = 3, 2, 1)` is computed during binding, so no plan has it. Each comparison of constants is now bound once more, alone.

SQL that runs as written has its casts to wide numbers wrapped in a macro. Wrapping only those that the plan shows broke `GROUP BY id::BIGINT`, whose two copies must stay equal.

Left: `reckon reference` refuses a bare string that does not fit, but still rounds a text column in a comparison, and an id in a macro's own cast. The run fails on both.

Cost: each statement is parsed once more. Tests: `ComparedTextsTest`.
