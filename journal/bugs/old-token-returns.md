# A rotation brought a replaced token back

- **Found by** an independent tester (a model).
- **How it showed.** The token was changed as the runbook said. After the next rotation the old one worked again, and the new one did not.
- **Cause.** `credentials issue` copies the token of the folder of secrets, which the runbook did not name.
- **Fix.** The runbook names it. Since folders that are stale already exist, a coordinator also keeps the digests of its tokens, and refuses to start with one that it has replaced.
- **Test.** `CertificatesTest.aCoordinatorDoesNotGoBackToATokenThatItHasReplaced`

A coordinator knows only the tokens that it has used since this release, so the changelog tells operators to check the folder once. Making `rotate` draw a new token was rejected: clients would be locked out in mid-rotation, where runs are promised to go on.
