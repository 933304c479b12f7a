# A project's operator could hold up a series outside

- **Found by** an independent tester (a model). The rule of continued series in 0.19.0 had caused it.
- **How it showed.** A tenant started `acme/INV` at 5,000, and the next night that drew from `INV` was refused.
- **Cause.** Whoever started a series could tie it to the one outside.
- **Fix.** A project's token may not start or advance a series without runs above 0 beside one of its name outside, unless the two are tied already or it has called its own separate. The refusal does not depend on where the other stands, so it tells nothing of that.
- **What lost, on paper.** To call every tenant's series separate by itself would repeat numbers when a move is made with the project's token.
- **What remains.** If the tenant's series is there first and has no run, it counts as the later one once a series of its name has begun outside. The ledger does not know when a series was started.
- **Test.** `ProjectLimitsTest.projectsDoNotRepeatOrHoldUpOthersNumbers`.
