# A quotient that the text edit missed was billed a cent off

**Found by** independent testers (models), in eight scripts against 0.18.0.

**How it showed.** `round(gross - gross / 1.2, 2)` was exact, and these were a cent low on a third of the ties, without a word:

- the quotient came from a view, a CTE or a subquery, or was also a key of `GROUP BY`;
- it was written with `divide`, `cast_to_type`, `main.decimal`, `ELSE '0'` or a column named `_e`;
- it stood in a macro that looks a rate up, or that has a parameter named `day`;
- it met `ceil` of an integer column, which DuckDB types as DOUBLE;
- it was an element of a list, or went to `printf`.

**Cause.** Exact cents were an edit of the SQL's text, bound on trial. What the edit did not recognise, or what did not bind afterwards, stayed a DOUBLE.

**Fix.** [The bound plan carries each fraction](../fractions-in-the-plan.md), and the edit is deleted. A list and `printf` carry none, so a bill that uses an unrounded quotient there is refused.

**Cost.** A statement that runs whole can no longer round a quotient, except by `round_quotient`. The decision has the timings.

**Test.** `TwinsTest.aBillIsExact` and `whatHasLostItsFractionIsRefusedInABillAlone` have each spelling, and `FractionChainsTest` draws chains of them.
