# After a restore, a lost night's claims could not be rebuilt

- **Found by** an independent tester (a model).
- **How it showed.** Every night failed until the claims were forgotten, and the lost night was then billed again.
- **Cause.** The adoption needed the record of the input, which is always lost together with the claims.
- **Fix.** Without the record, the ledger's digest of SQL, variables and files proves the input. If it differs, as after an edit of the SQL,
  `--unverified` goes on. The count of keys must match in both cases.
- **Test.** `RebuiltClaimsTest.aNightThatARestoreHasLostGetsItsClaimsBack`
