# A project's token was not held to the notes of the series that it continues

- **Found by** an independent tester (a model).
- **How it showed.** A restore lost a correction that had drawn from `INV`. The same client then billed `acme/INV` with the project's token, and drew those numbers again.
- **Cause.** Such a token may learn nothing of the outside, so its client dropped those notes, and the cluster would have refused them.
- **Fix.** It is told of the series outside that its own continue, and may name those in `--last-seen`. Only an operator without a project [makes that tie](tenant-holds-up-a-series-outside.md). A series outside that is missing counts as lost, and so as standing at 0.
- **Tests.** `ProjectLimitsTest.aRestoreLosesNoNumberProjectOrName`, and `ProjectRulesTest.aProjectIsToldOnlyOfTheSeriesOutsideThatItContinues`.
