# Sound rows in an undeclared spelling became rejects

**Found by** a developer (a model), as what [the fix for values with two meanings](impossible-date-stops-rejects.md) left open.

**How it showed.** With `store_rejects`, a small depot's `01/04/27` was left out, and the night was published without it. So were `20270104`, `4 Jan 2027`, `12,50`,
`1.250,00` under `decimal_separator` alone, and `12.5` below a sample of integers.

**Cause.** A value was held against Reckon's defaults and detected types as if the pipeline had declared them. Only two spellings were excepted.

**Fix.** A misfit fails the run if an option that the pipeline has not given could make it sound, and the error names that option. Once it is given, the value fits or is a reject.
`OtherSpellings` only chooses between failing and rejecting, so no row gets a guessed value. The three tests of a date's order are gone.

| Option | Verdict |
|---|---|
| Add short years to the two exceptions | It leaves month names, compact dates and all numbers. |
| Fail on any misfit with a digit | A typo such as `2027-02-30` would stop the night, which is what `store_rejects` is there to prevent. |
| Fail if all of a file's rows are rejects | A depot's only row may be bad, and no option could then say so. |

**Wrong guess.** The first version also doubted `1.255` in a `DECIMAL(9,2)` beside `7.50`, since other options read it as 1,255. Two older tests caught that. A number in its file's own spelling is judged by its type alone.

**Tests.** `CsvDoubtsTest.onlyAFormatMakesARejectOfADateInAnotherSpelling` and the three below it.
`CsvChecksTest.randomDamageIsFoundWithItsLine` damages a date to `04-01-27`, which now fails a run without a format. It was first changed to declare all spellings, and a reviewer (a model) found that it then never saw the defaults.
It keeps its seeds and files, and asks for the exact rows and rejects with `dateformat` alone, with all options, and with none. For the last, such a date must fail by its line, and is then swapped for an impossible one.

**Cost.** One stray `04.01.27` or `12,50` stops a night that used to pass, until the option is given. `$5`, `(45.10)` and a month without a day stay rejects.

Some timestamps [were still rejects](clock-hides-the-day.md) after this fix.
