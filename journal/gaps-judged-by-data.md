# The check for gaps judges the data

## The problem

The check followed a number through a list of known formulas, in ten classes of 1,768 lines. Six entries of this journal record mends of that list, and it was
still wrong both ways: `n || sign(n)` passed as a check digit, and a number that went through any unlisted function failed its run.

## The options

The yardstick was the old test, `ShownNumbersTest`, with its 272 cases.

| Option | Outcome |
|---|---|
| Demand the plain number always | Not built. `'INV-' \|\| lpad(n, 6, '0')` as the only column is the commonest case, and would break. |
| The digits alone: a column computed from the number has them, with no digit after, and differs between numbers | Rejected on paper. `{'no': n, 'last': i + 1}.last`, `split_part((i + 1) \|\| '-' \|\| n, '-', 1)` and a list that lost invoice 2 but has an invoice of 2 parcels all pass it. An earlier version had [that very bug](bugs/gap-hidden-by-digits.md). |
| No function may lose an occurrence of the digits | Rejected on paper. `{'no': n, 'k': k}.no` would fail whenever `k` happens to equal `n`. |
| **The digits, and a shadow:** compute each value again with `n + 1`, and demand that those digits go up by one | Chosen. At its first run every refusal of the old test still failed. |

The shadow is the user's own formula on another number, so it needs no knowledge of functions. Some details took thought:

- **`n + 1` and not `n - 1`.** Both keep the order of a sorted list. But 0 falls to `x > 0` and `ltrim(…, '0')`. The price is that 999 has no successor in three
  digits, so there the successor may be cut at either end. The first version took any differing shadow for a number of nines, under which `n * 31`, being 279, stands in for a lost 9.
- **The real values choose** the branch of a `CASE`, and the rows and order of an aggregate. Otherwise odd and even numbers in two columns would fail, and `error()` could be reached.
  That also refuses the constant in `CASE WHEN n = 1 THEN 'VOID-1'`, which the digits alone cannot.
- **The shadow runs under `TRY`,** and random values are drawn once for both.
- **The shadow does not replace the comparison between numbers.** `lpad(n, 6, '1')` gives 111111 for 1 and 11, and both count up. One grouping by a hash of the value finds that.
- **Values are judged before an aggregate,** while each still has its row. After it, each number needs a run of digits of its own in the result.
  Only `list` and `string_agg` carry all numbers of a group, or `max(n)` over a night would collect millions of tags. Those names and `error` are the only functions that the check knows.

That made five classes of about 760 lines.

## What it costs

Of the forms that passed before, 51 now need the plain number too. All have digits right after the number: check digits, or a padded number before a year or depot.
From the data alone, `000017` and `5` is as much invoice 175 as invoice 17.

The settlement's plan is unchanged: `explain` prints the same 149 lines as 0.8.0, since it publishes plain numbers. A pipeline without them pays. These are seconds for
2 million numbers on 2 workers, three alternating runs after one to warm up, on a busy machine:

| The only column | 0.8.0 | First version |
|---|---|---|
| `n` | 1.0, 1.1, 0.9 | 1.0, 0.9, 0.8 |
| `'INV-' \|\| n` | 0.9, 0.9, 0.9 | 3.1, 2.8, 3.5 |
| `'INV-2027-' \|\| lpad(n::VARCHAR, 9, '0')` | 2.0, 2.1, 3.2 | 4.6, 5.0, 5.6 |
| `array_to_string(list(n), ',')` in 50,000 groups | 4.9, 4.8, 4.5 | 13.0, 13.6, 13.3 |

In the last, one task does the final grouping, probably since a list is estimated at four elements. The times were taken before the rule for nines was tightened.
Publishing the plain number removes the cost.

## Making it cheap

`'INV-' || n` is the most ordinary invoice number, and 0.8.0 planned no check for it at all. The first version spent 5 to 6 µs of task time on each. It searched every value with two regular
expressions (305 and 430 ns alone) and nested lambdas. Then it shuffled a text for each number through a grouping, a window and a join, only to find that no two values look alike.

Two facts of the data spare both, and neither knows a formula:

- **A value usually differs from its shadow by the number alone.** One `replace` (85 ns) shows that, and the run of digits is then known. Other rows, such as 2 and 27 in `INV-2027-`, take the search.
- **If the digits of all values exceed their numbers by the same amount, no two look alike.** The amount is 0 for a text, and 2027000000 for `2027000000 + n`. One total tells. The shuffles stay in the plan behind a
  semi join with that total, and get rows only if it leaves a doubt.

| Option | Task seconds for 2 million `'INV-' \|\| n`, as a multiple of 0.8.0's in the same trial | Outcome |
|---|---|---|
| The first version | 10 | |
| Both facts, keeping each row's digits, hash and tag for the case of doubt | 2.9 | The two were not timed apart. |
| Keep the value, shadow and tag instead, and hash only in doubt | 2.3 | Chosen. A long letter is now kept twice on its worker until the check ends. |
| A second grouping for the window | the same | Chosen: 8 stages for 10, and in doubt 2.4 to 2.7 s for 2.6 to 2.9 s. I expected a gain in the usual case too, and saw none. |
| Judge nothing, but compute and keep the shadows | 1.5 | A trial for the floor: 0.53 to 0.60 s, where the check takes 0.68 to 0.89 s and 0.8.0 0.37 to 0.44 s. |
| Judge in Java | not built | It can at best reach that floor, and aggregates that DuckDB runs would need the rule a second time in SQL. |
| Drop evident rows at once, and keep nothing | not built | `if(n = 1, '1', '') \|\| n` shows 11 twice, and only the evident row of 11 can tell. |
| Prove from the formula that a constant prefix is harmless | not built | That is the first entry of a new list of forms. |

These are the runs' own seconds for 2 million numbers on 2 workers, three alternating runs after one to warm up, on a busy machine. The command's start adds about 0.6 s to each.

| The only column | 0.8.0 | First version | Now |
|---|---|---|---|
| `'INV-' \|\| n` | 0.5, 0.7, 0.8 | 3.9, 3.8, 4.3 | 1.2, 1.4, 1.2 |
| `'INV-' \|\| lpad(n::VARCHAR, 8, '0')` | 1.4, 1.2, 1.3 | 3.8, 3.5, 3.2 | 1.2, 0.8, 1.0 |
| `printf('%s-%06d', 'INV', n)` | 0.5, 0.7, 0.5 | 3.6, 3.9, 3.3 | 1.4, 0.9, 1.0 |
| `'INV-2027-' \|\| n` | 0.4, 0.4, 0.4 | 3.4, 3.6, 3.4 | 0.8, 0.9, 0.9 |
| `n \|\| '/2027'` | 0.3, 0.4, 0.5 | 3.6, 3.4, 3.8 | 0.8, 0.8, 0.9 |
| `format('INV-{:08d}', n)` | 0.6, 0.5, 0.4 | 3.6, 3.2, 3.2 | 0.8, 0.8, 0.9 |
| `'INV-' \|\| n` after an inner join | 0.8, 0.9, 0.9 | 3.0, 3.3, 3.2 | 1.1, 1.1, 1.1 |
| `array_to_string(list(n), ',')` in 50,000 groups | 2.3, 2.1, 2.1 | 8.8, 7.7, 7.8 | 3.2, 3.4, 3.8 |

So forms that 0.8.0 took on trust still take twice its time in a pipeline that does nothing else, or a quarter of a second more for a million numbers. Lists pay for a second ordered aggregate and
the search of their shadow. Varying digits right before the number, as in `k || lpad(n::VARCHAR, 8, '0')`, leave a doubt, and take 2.4 to 2.7 s.

## What judging costs, as of 0.11.0

Judging takes about a microsecond of processor time for each value. It takes several in a list, or where digits that vary stand right before the number.

## The rule in 0.17.0

Every number must show in some output, or the run fails. The simplest way is a column with the plain number, and the check costs
nothing if no row can be lost before it. Otherwise Reckon carries each number beside its row and judges the published values, whatever formula made them.
A value shows a number if:

1. its text has the number's digits, with no digit after them;
2. those digits would be one higher if the number were, so a count that happens to equal the number does not show it; and
3. no other number of the series is published as the same value.

| Passes | Fails |
|---|---|
| `'INV-' \|\| lpad(n::VARCHAR, 6, '0')`, `2027000000 + n` | a padding that cuts digits off |
| `n \|\| '/2027'`, `n \|\| '-' \|\| n % 97` | `n \|\| '2027'`, `n * 100 + n % 97`: digits follow the number |
| `list(n)`, `string_agg(n, ',')`, `to_json({no: n})` | `n + 1`, `n * 10`: use `reckon series start` to begin elsewhere |

For a value that fails, publish the plain number as well, in any table. Do so too where a number cannot be carried: through a statement
that runs on one worker, an aggregate of several numbers other than `list` and `string_agg`, or a function that
reorders a list of them, other than by number, or splits it by their values.
