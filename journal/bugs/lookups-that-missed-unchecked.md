Superseded by [billing once by declaration](../billed-once.md).

# A NULL in a key, or a window beside a comparison, billed rows twice

**Found by** an independent tester (a model), on 0.6.0 and 0.5.0.

**How it showed.** With `ANTI JOIN ... USING (shipment, leg)`, the run for a late depot billed every shipment without a leg again. A window that missed earlier
bills passed if the pipeline left them out by a count of 0 or by `amount <> billed`. All had exit 0.

**Cause.** A lookup by just what is written was thought unable to miss, but NULL equals nothing. A compared source got no check at all, and a count is a comparison.

**Fix.** The check's join takes NULLs for equal, and searches the earlier rows with a NULL in part of a key. A compared source is searched outside its windows.
A count is no comparison of amounts. The keys of a correlated subquery are found in the filter above its cross join.

**Wrong guess.** That the tester's correlated `count(*) = 0` was a hole in this check. It never counted as leaving out; it passed because its window's bound
looked like a filter on a variable.

I first called two more cases undecidable, and an independent checker (a model) showed that neither wholly is:
[a row without any key](row-without-any-key-billed-again.md), and [a window on a table of all rows seen](window-on-seen-rows-unchecked.md).

**Cost.** A pipeline with a key of several columns scans them once more in its earlier tables, for rows with a NULL. That was not timed.

**Test.** `LeavingOutTest.andOneWhoseWindowOrKeysMissWhatItBilled`, of which three new cases failed before, `.aRepeatedKeyWithANullNeedsAgainOnceAndIsThenRefusedOnlyInTheSameFiles` and `.norIsANewRowWithANullInItsKey`.
One of those three cases, with a NULL in its key, left that list when such keys got [a rule of their own](null-key-judged-by-samples.md); `oneSuchRepeatAmongManyRowsIsRefused` covers it.
