# `index forget` deleted claims that an adoption was reading

- **Found by** an independent tester (a model).
- **How it showed.** The adoption failed, called the claims missing or damaged, and advised a restore. Nothing was lost.
- **Cause.** An adoption's run reads the standing claims under its own key as the index's name, so it did not count as a user of the index.
- **Fix.** The leader keeps each awaited adoption's index, and `forget` is refused for it as for any other run.
- **Test.** `IndexUpkeepTest.forgettingGivesWayToAnAdoption`
- **Cost.** None.
