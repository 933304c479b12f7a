# Certificates were not checked as psql checks them

- **Found by** an independent tester (a model).
- **How it showed.** With `sslmode=require` and an authority's file, `extract` talked to a server that psql refused. A wrong authority, or a client's EC key, gave exit code 3 for ever.
- **Cause.** The driver's `require` checks nothing, it takes every key for one of RSA, and it gives these failures the code of a lost connection.
- **Fix.** `require` with an authority verifies, and `sslrootcert=system` is refused. The key's algorithm comes from its certificate. A failure of a certificate or a key is exit code 2.
- **Test.** `OrdinaryClientTest.anAuthorityIsCheckedAsPsqlDoesAndAWrongOneIsTheUsersToMend`. The EC key has no test here.
