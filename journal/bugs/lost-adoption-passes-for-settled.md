# A night whose adoption a restore had lost was billed again

- **Found by** an independent tester (a model).
- **How it showed.** A backup had Tuesday's folder, and a logbook that ended before Monday's adoption. After `recover --accept-loss`, Wednesday billed Monday's rows.
- **Cause.** Any later run with the index counted as proof that Monday was settled, which upgraded pipelines need.
- **Fix.** From stored format 6 on, an index's first run passes a like one only by an amendment, and so does any run pass its own pipeline without the index.
  If the amendment is missing, the night is asked for again. Another pipeline's runs are asked for too if their skip is lost.
- **Test.** `IndexRulesTest.aNightWhoseAdoptionIsLostIsAskedForAgain`. `aNightThatAnEarlierReleaseOverlookedExcusesNoLaterOne` had built an old release's
  history from a run of today's format, which is just this loss. Its run now has format 5.
- **Later.** A night with other tables or series is [asked for too](lost-adoption-beside-a-new-table.md).
