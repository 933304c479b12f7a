# A second line in the file `token` printed the token

- **Found by** an independent tester (a model).
- **How it showed.** Every command printed the token in a stack trace, and in `--json`.
- **Cause.** `HttpURLConnection` quotes a header that it refuses.
- **Fix.** The file must be one line of printable ASCII. The refusal names the file, not its content.
- **Test.** `CertificatesTest.aFileWithMoreThanTheTokenIsRefusedWithoutShowingIt`
