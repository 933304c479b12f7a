# A rotation dropped a replacement's name from the certificates

- **Found by** an independent tester (a model).
- **How it showed.** After a rotation, curl no longer trusted a coordinator that had been added with `--hosts`.
- **Cause.** That name was only in the folder that was issued for it.
- **Fix.** `issue` notes such names in the file `hosts` of the folder of secrets, and every later certificate has them.
- **Test.** `CertificatesTest.aNameThatWasAddedLaterOutlivesARotation`
