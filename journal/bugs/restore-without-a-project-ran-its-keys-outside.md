# After a restore that lacked a project, its keys ran outside it

**Found by** an independent tester (a model).

**How it showed.** The operator passed over the lost numbers with the printed `series advance acme/INV 6`. The next night, `acme/night-3`, drew 4 to 6 again from `INV`,
and met the claims and tables outside all projects.

**Cause.** A key with a slash is an ordinary key unless its prefix is a project, and nothing asked whether it had been one.

**Fix.** The client notes each project in which it has published, and refuses such a key on a cluster that lacks the project. The ledger refuses it too
if a series has that prefix, unless a run outside has used the prefix or the pipeline spells it. Both print `project create`. `recover` lists the projects,
and the procedure has a step for them.

Refusing every new prefix would have needed no memory, but keys such as `2027-01-04/eu` have a new one each night.

**Cost.** A client without notes, on a cluster where nobody has passed over a series of the project, is still guarded only by the procedure.

**Test.** `ProjectRulesTest`, `RememberedNumbersTest` and `BackupStoriesTest`.
