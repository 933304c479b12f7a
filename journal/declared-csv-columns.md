# A pipeline that bills declares its CSV columns

## The problem

An undeclared CSV column gets its type from a sample, and three things then went wrong without a message.

- Numbers with one `.5e3`, `0x10` or `1E3` were text, so their maximum was 9.5. Flags were text, so `lower(paid) = 'true'` missed `t`.
- Fractions were `DOUBLE`, so 0.10, 0.20 and 2.01 were billed as 2.3099999999999996.
- On a night without a leading zero, the customer 12 was an integer, joined both `12` and `012`, and each order was billed twice despite its index.

Up to 0.15.0 the answer was to follow each doubtful column through the plan, and to refuse the uses that could go wrong: ordering, grouping, comparing with
another spelling. That took eight classes and about 1,300 lines, a hidden field in each scan, and a rewrite that added a check stage. Each of four rounds of testing found
a path that it lost (`UNPIVOT`, `lower`, a formula in a recursive statement) and sound SQL that it refused. The entries in `bugs/` on spellings and on text that was ordered tell of them.

## Options

| Option | Outcome |
|---|---|
| Follow the column further | Not tried again. The set of SQL's forms is open, and each new case had brought a false refusal. |
| Read everything as text | The manual's own `revision` would sort 9 above 10. |
| Record the first run's schema | It would freeze a guess, and needs a stored format. |
| Demand `columns` of everyone | It breaks every example, for integers and words that are never in doubt. |
| Judge the column by its values, and ask more of a pipeline that bills | Chosen |

`Content` sorts a column's sample into five kinds. `UndeclaredColumns` refuses `NUMBERS` (numbers that would be text) for everyone, and `VALUES` (fractions, flags, odd dates) if
`Pipeline.bills`. Folder keys pass through the same two classes. `Declaration` finds the advice by trying types and options on a value of each form, with the scan's own reader,
so what it prints reads the sample. `UndeclaredColumnsTest` pastes each line and compares the values.

## What was decided on the way

- **The advice never chooses between two meanings.** For `01/04/2027` or `1,250` the line leaves the option out, and a sentence names both. Pasting the line alone fails at the first value.
  `nullstr` is advised only for usual marks such as `n/a`. For `GUEST` or `0x10` the advice is `VARCHAR`.
- **`1.1` beside `1.10` in one file.** As a number, as in DuckDB, it would merge tariffs that 0.15.0 kept apart. As text without a guard, `9.5`, `9.50` and `10.25` would sort wrongly.
  It stays text if all points stand in one place, since text then sorts as numbers do, and is refused otherwise. In two files of a pipeline that does not bill they are now one number, as in DuckDB. 0.15.0 refused a grouping there, and that guard is lost.
- **`1E2` beside `100`** stays text for a pipeline that does not bill, if all values have one length, and either all have the E, or half do and two spell one number. A first version asked only for the half, and so let `900` sort above `1E3`.
- **A column that is empty in the sample** fails the scan at its first number if it is read. It used to fail only if it was ordered. One case that only counted such values now needs a declaration.
- **`1.250` in a type with fewer than three decimals** needs an option beside commas too. Simply returning `WITH_FEW_DECIMALS` had two costs. By the code, it would turn off the quick reading of
  every fraction in such a column, since a doubted point was never usual. Now only a value with exactly three decimals takes the slow way; this was not timed. And `1.255` stopped a night with `store_rejects`
  where it had been a reject, which two tests showed. `IF_IT_WOULD_FIT` doubts only what the type would have taken.
- **A header of words** is checked against the names in the SQL's tokens. The bound plan cannot tell, since `c(name, city)` renames the columns by position. Strings and comments do not count.
- **Guessed integers.** While any source has one, a text with a leading zero does not become a `BIGINT` or `HUGEINT` unasked (`ComparedTexts`). No column is traced. Guarding every integer type would have refused the
  common `month = 1` over folders `month=01`; a literal is an `INTEGER`, and a guess never is. A declared `BIGINT` that meets `012` beside another, guessed column is refused without need, and a cast is the way on.
- **Earlier runs.** A repeat and an adoption must read a night as its release did, so `Catalog.trustGuesses` lifts all of these rules for them, those of the scan and the binder too.
