# A pipeline with a table called `today` used no checkpoint of an earlier submission

- **Found by** a reviewer of the code (a model).
- **How it showed:** After a failed check, the second submission did all work again. With the table called `tonight` it did none.
- **Cause:** The leader searched the text for any word of the clock, and then gave all stages names of this run alone.
- **Fix:** The search is deleted. The run's instant is bound as a constant, so it is part of the name of each stage that reads the clock, and of every later one. The stages before them are now shared too.
- **Cost:** none.
- **Tests:** `AfterAFailedCheckTest`, and `StageNamesTest` for the clock in names.
