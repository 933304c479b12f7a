# The instant is a drawn value

## The problem

Three designs tried to tell a steady key of `now()` from an unsteady one: [two instants](bugs/key-from-the-clock.md), [three](bugs/clock-key-through-a-lambda.md), and
[a proof by structure](bugs/clock-key-between-the-instants.md). The last had 1,120 lines, followed DuckDB's plan column by column, and computed formulas at 12,342 instants.
It still billed twice for an age between two limits and for a unit that the input gave, and it accepted by design a key that changes every five minutes.
`random()` had a check of its own, which missed a `FILTER`, a frame's bound, an `IN` subquery and a table function's arguments. This entry overturns those three.

## The rule

No key is computed from the instant, just as none is from `uuid()`. `current_date` is no instant. The statements that an index rests on are bound once more with a mark in place of the
instant and of each draw, and `Derived` follows the mark. It now follows every operand of an aggregate or window, and the result of an `IN` subquery.

| The stand-in | Verdict |
|---|---|
| Other instants | That is a sample, which has failed twice. |
| `to_timestamp(random())` | Not built. DuckDB computes it in a table function's arguments, so it escapes there. And a volatile value in a join's condition makes the statement run whole, which would refuse a join on a rate's validity. |
| An instant in an unknown time zone | Chosen. It is not volatile, so the plan keeps its shape. Nothing can compute it, so it stays in the plan, and the binding fails wherever DuckDB insists on a constant. That closes table functions and macros' defaults for `now()` and `uuid()` alike. |

At its first run, every unsound key of `IndexTest` was still refused.

## What it costs

66 cases of `IndexTest` that passed are refused, among them `strftime(now(), '%Y-%m')`. `current_date::TIMESTAMPTZ` in place of `now()` keeps the type, and so the values of a daily or monthly key.
An hourly key needs a variable. A statement that runs whole is one operator, so `now()` anywhere in it refuses its keys, even in a filter. A constant argument or a default with `now()` is refused even if it reaches no key.

A key still passes if the clock only chooses its row, since the same text is sound over a table of months. The repeat of a published key is not checked, as it can bill nothing new.

## The finer rule in 0.17.0

The statements that an index rests on cannot have such a value in a table function's constant arguments or a macro's default. If one of them runs whole on one worker,
as a recursive one does, it must not use or read the value at all, so filter in an earlier view.
