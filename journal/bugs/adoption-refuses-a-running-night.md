# An adoption had a running night refused after all its work

- **Found by** a reviewer (a model).
- **How it showed.** The night ended with exit 2 and "Submit it again". A `forget` that raced with its start did the same.
- **Cause.** Its workers had compared with other claims than those that stood at its commit.
- **Fix.** The entry that changes the claims sends such runs back to the queue, where they are planned again. The commit still checks.
- **Test.** `IndexUpkeepTest.aNightStartsAgainWithTheClaimsThatAreAdoptedWhileItRuns` and `IndexRulesTest.aRunWhoseWorkersComparedWithOtherClaimsRunsAgain`
