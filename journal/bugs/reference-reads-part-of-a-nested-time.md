# The reference read `03:15:00 PM` in `from_json` as 03:15

What was left here is now refused: see [duckdb-faults.md](../duckdb-faults.md#the-known-issues).

- **Found by** the developer (a model) who guarded the reference's other casts.
- **Cause.** For nested times the reference only tries the engine's form, to see whether a guard fails. `from_json` and `TRY_CAST` give NULL instead of failing.
- **Fix.** `NestedTimes` has `from_json` take the times out as text, and puts the engine's guarded cast around it. A written cast of a nested value gets that cast around its operand.
- **Test.** `ComparedTextsTest.theReferenceTooGivesNullForANestedTimeThatIsNotWhole`

Trying it showed that the trial threw an `IllegalArgumentException` beside a scalar subquery: it wrote the plan from before its parts were inlined. That is fixed too.

In a macro the operand has no type yet, so 0.7.0 left its nested `TRY_CAST` unguarded. Such a cast now asks `typeof`: an operand with texts and no times goes by way of the type that has texts for its times.
Four new rows of that test failed before.

Left: a macro's operand that has both texts and times, and a cast that is written twice for `GROUP BY` (`SqlLimitsTest`). By way of text the former would differ from a run: a TIMESTAMPTZ's text has an offset,
which the guard of a TIMESTAMP rejects. Only the reference is wrong there, and `compare` reports the difference.
