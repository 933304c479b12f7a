# A depot behind a link was left out while its mount gave errors

- **Found by** an independent tester (a model).
- **How it showed:** The night was published without that depot, and its key was used up.
- **Cause:** any error behind a link, but for a refused permission, was taken for a link that leads nowhere. The search for lists and logs used `Files.exists`, which says no on any error.
- **Fix:** [only three errors say that nothing is there](../bounds-of-the-guards.md#errors).
- **Cost:** the night waits or is refused while a share is down, unless that is excluded.
- **Tests:** `FoldersTest.onlyALinkThatLeadsNowhereIsPassedOver`.
