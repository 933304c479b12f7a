# The text 2.60 equalled 3, and noon its day

Independent testers (models) showed it through an alias, a window, a subquery, `unnest`, a grouping, a written cast to text, `IN [k]`,
`IN (SELECT ...)` and a constant formula, and for any text column against a DATE. In a statement that runs whole, `1.23457E+17` also became an id.

The guard took a cast for written unless it could show that it was not. That is now turned round: `ExplicitCasts` lists the positions of the
written casts from the syntax tree, and every other cast of a text in a comparison, a join condition or a search is guarded.
The first version read the SQL at the cast's position, and took `x::INT AS u, u = 3` for unwritten: DuckDB moves a cast to the position of the alias, macro or lambda parameter that it came by.

Looking for more, the engineer found three: JSON was never guarded; a DOUBLE does not see a difference in the 17th digit; and
`amount * if(getvariable('tier') = 3, 2, 1)` is computed during binding, so no plan has it. Each comparison of constants is now bound once more, alone.

SQL that runs as written has its casts to wide numbers wrapped in a macro. Wrapping only those that the plan shows broke `GROUP BY id::BIGINT`, whose two copies must stay equal.

`reckon reference` went on rounding a text column, and a statement that runs whole was refused for comparing one. A cast's position in the plan now leads to its operand in the text, which
gets the engine's guard. Where it has no such place (`USING`, a macro, a formula that `GROUP BY` repeats) the whole statement is still refused, and the reference computes
it once more from the plan, only to see a guard fail (`CastTrial`). That also covers implicit and nested casts to times. Left: where the engine gives NULL
instead of failing, as in `from_json`, the reference still reads a part of the time.

Cost: each statement is parsed once more. Tests: `ComparedTextsTest`.
