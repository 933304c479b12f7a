# A night that waited for `recover` passed the client's notes

**Found by** an independent tester (a model).

**How it showed.** The nightly job repeated Wednesday while the operator recovered a backup on new machines. Wednesday got the numbers that Tuesday had sent out,
though the job's notes had them. The same happened after `identity.json` was deleted, as the manual advises for a damaged one.

**Cause.** The client asked once where the series stood, and an empty ledger answered without a warehouse's id. So it found no notes, and its submission
waited behind the recovery and was admitted. A warehouse without its identity got a new random one, under which no client has notes.

**Fix.** A submission names the [lineage](../notes-at-admission.md) with which its client compared the notes, and the ledger turns it back if that is not its own.
`GET /v1/series` tells nothing while the ledger may be behind. A warehouse without its identity takes that of its latest entry.

**Cost.** A night that meets a recovery is submitted twice. If `.reckon` is lost whole, the id is lost too, and only notes by address are found.

**Test.** `ProjectRulesTest` has the rule, `PartialBackupsTest` the identity, and `RememberedNumbersTest` both on real processes.
