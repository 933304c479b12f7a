# A pipeline could publish the nodes' S3 key

**Found by** an independent tester (a model).

**How it showed.** `read_csv` read `$HOME/.aws/credentials`, and the file that `AWS_SHARED_CREDENTIALS_FILE` names.

**Cause.** Only `.aws` in the home folder of the user database was closed. The SDK goes by `$HOME` and by its variables.

**Fix.** `CredentialFiles` asks the SDK for its home folder, its two files of profiles and its files of tokens, also those that a profile names. What the
program of a `credential_process` reads cannot be known.

**Test.** `InputRootsTest.everyFileInWhichTheSdkLooksForSecretsIsClosed`.
