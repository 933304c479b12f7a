# An adoption missed the double bills of a stuck commit

- **Found by** an independent tester (a model).
- **How it showed.** A skipped night was adopted while a later one was committed and not visible. Both had billed one shipment, which nothing listed.
- **Cause.** An adoption compares the claims of visible runs, and its own run no longer waits for earlier commits.
- **Fix.** Before its last look it waits for the commits that declare the index. If one is not visible within 10 s, the command fails and asks to be repeated.
- **Test.** `RebuiltClaimsTest.anAdoptionDoesNotPassACommitThatIsNotVisible`
- **The option that lost.** Refusing before claims in files are built could leave no way on, if the stuck run must be made again and needs those very claims.
