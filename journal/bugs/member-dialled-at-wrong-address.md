# A coordinator looked for another at a wrong address, and the next loss stopped the ledger

**Found by** an independent tester (a model), in two forms: a typing mistake in `--members`, and a replacement under the id of a former member. `status` showed all as up.

**Cause.** Ratis keeps the first address that it is given for an id, for the life of its server, and prefers the options to its log.

**Fix.** A member notes what Ratis was given. If its log has another address, it starts its server again with the log's members, and says so in its log. It waits for a
replacement to end first. A leader that remembers the id at another address refuses the replacement by name, since it could never fill the newcomer.

**A third form broke the majority.** With one address for two ids, one follower's acknowledgements counted twice, and two of five coordinators published a night. A member now
answers only messages that name it, and a list with a repeated address is refused.

**Tests.** `GateTest.messageForAnotherMemberIsNotAnswered`, `RestartTest.memberThatIsStartedWithAWrongAddressOfAnotherGoesByItsLog`, `.replacementJoinsAndTheReplacedMemberStaysOut`.
