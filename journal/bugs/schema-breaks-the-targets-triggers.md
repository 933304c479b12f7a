# `--schema` broke the target's triggers

- **Found by** an independent tester (a model).
- **How it showed.** A trigger no longer found its table in `public`.
- **Cause.** The option replaced the search path.
- **Fix.** It only says where tables are sought.
- **Cost.** A trigger that relied on the replaced path needs `PGOPTIONS`.
- **Test.** `OrdinaryClientTest.aTriggerKeepsTheSearchPathBesideASchema`.
