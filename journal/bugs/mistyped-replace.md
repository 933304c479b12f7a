# One `coordinator replace` with a wrong address blocked the right one

- **Found by** an independent tester (a model).
- **How it showed.** After a slip in the port, the right command for the same new id failed for over five minutes, and the cluster stayed at two of three. A third id worked.
- **Cause.** Ratis keeps the first address that it is given for an id, so the leader went on calling the wrong one.
- **Fix.** The leader proposes a new member only once it answers under that id and address. Otherwise the command says so within 15 s.
- **Test.** `RestartTest.replacementJoinsAndTheReplacedMemberStaysOut`
