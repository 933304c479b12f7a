# After the printed skip, a neighbour stopped the next night again

- **Found by** a developer (a model) who walked through ordinary lives, and an independent tester (a model).
- **How it showed.** A daily preview with the table `invoices` stopped each night, though the operator pasted the printed command every time. A new pipeline
  was refused after a skip by pattern, if its neighbour had run since. Regions that got the same new table stopped each other.
- **Cause.** The printed commands named keys, and only a pattern covers later runs. Patterns did not count before the index's first run, since no
  key showed whether they matched the pipeline's own. Any new common table counted as coming closer.
- **Fix.** The refusal prints a third command, with a pattern for each kind of key that spares the pipeline's own. A pattern does not count if it
  matches the submitted key. Two pipelines that differ in the same tables as before have not come closer.
- **Test.** `NeighboursTest` counts the refusals of each life, and `IndexUpkeepTest.theAdvisedPatternCoversLaterPreviews` pastes the command.
- **Wrong guesses.** We wanted to let any submission pass whose key does not match the pattern, and delete the comparison of names. But a pipeline that takes
  over its neighbour's table keeps its own keys, and would bill the neighbour's rows again.
- **Undone.** We let a pattern count before the first night too, unless it matched that night's key. A tester skipped the pipeline's own nights by `night-*`,
  ran the old file once more, and began the index under the key `fix-1`. The night between was then billed again. So the first night is still refused for a
  run since the skip, as `AdoptedNightsTest.aPatternCoversNoRunBeforeTheFirstNight` shows.
