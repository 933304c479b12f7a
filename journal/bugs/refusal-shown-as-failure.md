# A refusal showed as a plain failure

**Found by** reading the code.

**How it showed.** The loser of two racing `--replaces` ended with exit 1 and without `refused`. Any refused run lost that flag after 100 later refusals.

**Cause.** The commit recorded only a second bill as a refusal, and status took the flag from the list of the last 100.

**Fix.** The run's own record says it, in a field that earlier releases ignore. For their runs the list still decides. The fault harness no longer excuses the loser by its text.

**Test.** `PublishedRunsTest.theLoserOfTwoReplacementsIsRefusedAndStaysSo`.
