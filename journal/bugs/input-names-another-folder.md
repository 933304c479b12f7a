# `--input` named another folder for Reckon than for other programs

- **Found by** an independent tester (a model).
- **How it showed.** `latest/../events`, with `latest` a link, and an empty `--input "$NIGHT"` billed another folder's files with exit 0.
- **Cause.** The path was made absolute and normalised as text.
- **Fix.** Both are refused, by the command and by the leader. `..` after a plain folder still works.
- **Test.** `CommandsTest.anInputThatWouldBeTakenForAnotherFolderIsRefused`

Following the link was the other choice, but the client, the leader and each worker might follow it to different places.
