# The gap check of an unnested list took quadratic time

**Found by** an independent tester (a model).

**How it showed.** A night that gathered 20,000 numbers in two lists and unnested them did not end in 60 s. With `--allow-gaps` it took one.

**Cause.** Each element took along the sightings of its whole list, and was judged for each of them.

**Fix.** `NumberTags.dealtOut` gives each element only the sightings whose digits it has, by two sorts within the row. The tester proposed to unnest the sightings in step with the list,
but a list may have been sorted, cut or split from a text since, so places say nothing.

**Cost.** An element must have its number's digits when it is unnested. Adding 1,000 within the list and taking it off afterwards now counts as a gap.

**Test.** `ShownNumbersTest.aLongListIsUnnestedWithoutJudgingEachElementForEachNumber`.
