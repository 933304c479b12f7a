# A lost night was rebuilt against claims that it had not read

- **Found by** an independent tester (a model).
- **How it showed.** Monday's claims were forgotten after Tuesday ran, and a restore lost Tuesday's. With a `LIMIT`, Tuesday was rebuilt with Monday's
  keys and exit 0, so its own were billed again. Without one, the count differed, and not even `--unverified` led on.
- **Cause.** The rebuild showed `claimed` with the earlier runs' present claims, and took an equal request for proof.
- **Fix.** `Indexes.amendedBefore` names the earlier runs that were adopted or forgotten. If there are any, another count from the very request needs
  `--unverified`. So does an equal count, if a limit, window or aggregate follows `claimed` and the run's tables are gone. Where rows do not decide
  over each other, a key can only have moved between this run and an amended one. The refusal advises building the forgotten claims again first, which is exact.
- **Test.** `IndexUpkeepTest.aNightIsRebuiltWithoutTheClaimsThatItReadOnlyOnTheOperatorsWord`
- **Cost.** Amendments have no time, so one from long before the run raises the same doubt.
- **Wrong guesses.** Storing each amendment's turn would need a new format, and help neither with stored amendments nor with claims that are deleted.
  Counting every window would have asked for `--unverified` in the manual's week, whose window comes before `claimed`.
- **Later.** The list of operators [missed some choices](rebuilt-keys-proved-by-their-count.md), and is gone.
