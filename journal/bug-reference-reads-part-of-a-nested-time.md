# The reference read `03:15:00 PM` in `from_json` as 03:15

- **Found by** the developer (a model) who guarded the reference's other casts.
- **Cause.** For nested times the reference only tries the engine's form, to see whether a guard fails. `from_json` and `TRY_CAST` give NULL instead of failing.
- **Fix.** `NestedTimes` has `from_json` take the times out as text, and puts the engine's guarded cast around it. A written cast of a nested value gets that cast around its operand.
- **Test.** `ComparedTextsTest.theReferenceTooGivesNullForANestedTimeThatIsNotWhole`

Trying it showed that the trial threw an `IllegalArgumentException` beside a scalar subquery: it wrote the plan from before its parts were inlined. That is fixed too.

Left: a nested `TRY_CAST` inside a macro, or one that is written twice for `GROUP BY`. The guard needs the operand's type, and only a plan has it (`SqlLimitsTest`).
