# A rebuild of claims and a committed night wait for each other

- **Found by** an independent tester (a model).
- **How it showed.** The warehouse was lost while night 3 was committed, and the backup lacked night 2. After `recover --accept-loss --publish night-3`, the adoption of night 2 did not end.
- **Cause.** Night 3 can be made again only with night 2's claims. Their rebuild reads `claimed`, and so takes its turn after night 3.
- **Mended.** The adoption no longer hangs. It looks for such a night before it submits its own run, and is refused after 10 s with that night's key. `RebuiltClaimsTest.anAdoptionDoesNotPassACommitThatIsNotVisible` shows it.
- **Still open.** The night must be given up. Letting the rebuild pass is not enough, since the committed plan names the claims' former folder.
  It would have to be planned anew against rebuilt claims, which nothing proves to be the same keys, and could then publish other rows than it committed.
- **The way on** was run with both `--discard` and `void`. Night 2 is then adopted and night 3 runs under a new key, after a gap in the series.
- **Test.** `LedgerLimitsTest.lostClaimsAreBuiltAgainAheadOfTheCommittedNightThatNeedsThem` shows the wait in the ledger, and is expected to fail.
