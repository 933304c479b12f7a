# `forget --before` a correction forgot later nights

- **Found by** an independent tester (a model).
- **How it showed.** With Tuesday's correction of Friday, it deleted the claims of Wednesday and Thursday, which were then billed again.
- **Cause.** The cut lay at the correction's own turn.
- **Fix.** It lies at the first run of the correction's line.
- **Test.** `IndexRulesTest.laterRunsCountFromTheFirstOfAReplacedLine`
