# A delivery to a bucket that forbids deleting failed for ever

- **Found by** an independent tester (a model).
- **How it showed.** All files and the list were there, and every attempt exited 1.
- **Cause.** A failure to delete the drafts ended the command.
- **Fix.** Once the list is written, cleaning up cannot change the outcome.
- **Test.** `PlaceTest.aBucketMayForbidDeleting`.
