# The first user of an index inherited another pipeline's skips

- **Found by** `EditedPipelinesTest`, once it had 84 seeds in place of 44.
- **How it showed.** Fees adopted its nights into a new index and skipped those of Freight, but never ran with it. Freight then took that name, and billed an old day again.
- **Cause.** Before an index's first run, a neighbour's runs passed for whoever declared it.
- **Fix.** They pass only for a pipeline for which a skip was given.
- **Wrong guesses.** We first deleted the case. But two pipelines that are upgraded together need it for the second one's first night.
- **Test.** Seed 45 of `EditedPipelinesTest`
