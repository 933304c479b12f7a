# The check for gaps judges the data

## The problem

The check followed a number through a list of known formulas, in ten classes of 1,768 lines. Six entries of this journal record mends of that list, and it was
still wrong both ways: `n || sign(n)` passed as a check digit, and a number that went through any unlisted function failed its run.

## The options

The yardstick was the old test, `ShownNumbersTest`, with its 272 cases.

| Option | Outcome |
|---|---|
| Demand the plain number always | Not built. `'INV-' \|\| lpad(n, 6, '0')` as the only column is the commonest case, and would break. |
| The digits alone: a column computed from the number has them, with no digit after, and differs between numbers | Rejected on paper. `{'no': n, 'last': i + 1}.last`, `split_part((i + 1) \|\| '-' \|\| n, '-', 1)` and a list that lost invoice 2 but has an invoice of 2 parcels all pass it. An earlier version had [that very bug](bug-gap-hidden-by-digits.md). |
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

The check now has five classes of about 760 lines.

## What it costs

Of the forms that passed before, 51 now need the plain number too. All have digits right after the number: check digits, or a padded number before a year or depot.
From the data alone, `000017` and `5` is as much invoice 175 as invoice 17.

The settlement's plan is unchanged: `explain` prints the same 149 lines as 0.8.0, since it publishes plain numbers. A pipeline without them pays. These are seconds for
2 million numbers on 2 workers, three alternating runs after one to warm up, on a busy machine:

| The only column | 0.8.0 | Now |
|---|---|---|
| `n` | 1.0, 1.1, 0.9 | 1.0, 0.9, 0.8 |
| `'INV-' \|\| n` | 0.9, 0.9, 0.9 | 3.1, 2.8, 3.5 |
| `'INV-2027-' \|\| lpad(n::VARCHAR, 9, '0')` | 2.0, 2.1, 3.2 | 4.6, 5.0, 5.6 |
| `array_to_string(list(n), ',')` in 50,000 groups | 4.9, 4.8, 4.5 | 13.0, 13.6, 13.3 |

In the last, one task does the final grouping, probably since a list is estimated at four elements. The times were taken before the rule for nines was tightened.
Publishing the plain number removes the cost.
