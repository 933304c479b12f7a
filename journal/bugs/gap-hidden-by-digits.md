# A gap passed the check because the digits stood elsewhere

The list of forms is superseded by [gaps-judged-by-data](../gaps-judged-by-data.md).

Independent testers (models) published only `n * 10`, and filtered invoice 2 out of a list in which another invoice had 2 parcels.
Both passed: after any unknown function, the check searched the text of the whole value for the number's digits.
It also lost numbers at `unnest`, `UNPIVOT` and windows, and failed such runs.

Now only known forms are followed (`NumberForms`), each with the exact condition under which it keeps the number: `lpad` while it
does not cut, a sum while the number is its tail. In lists and structs the plan gives the route to the number's field. A number that enters a list is
stamped with a hash of that field, and is still shown after a function if the field at that route still has the value.

| Tried on paper | Why not |
|---|---|
| Compare the digits in `f(n)` with those in `f(0)` | `2027000000 + 700000` fails, as the prefix already has those digits |
| A list of tags beside each list | Ties may sort the two differently, and lambdas are text |
| Pass any function whose result equals the number | `count(n)` or `n % 7` in a second table hides a lost 1 or 3 |

Two rules still read digits. A function that only cuts text must keep every occurrence of them. `list_transform` of plain values must have them,
apart from other digits, in the element that was made from the number.

Cost: a run fails if its numbers are published only through a form that is not followed, such as `list_transform` of structs that changes their shape.
Finding the numbers in a list is quadratic in its length, as before. `printf` and `format` no longer need a check at run time.

Tests: `ShownNumbersTest`.
