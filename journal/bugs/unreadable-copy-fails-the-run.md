# One unreadable copy failed a run that had two good ones

**Found by** an independent tester (a model), at admission and at the commit.

**Cause.** A machine's survey, and its comparison of copies, failed as a whole at the first file that it could not read, and the leader
threw that failure.

**Fix.** Such a file is reported beside the others (`Unreadable`), and its machine is no holder of it. The failure is thrown only if no
copy can be read. A machine that cannot even list its folder holds nothing, and the expected count of files guards the rest.

**Test.** `InputFilesTest.anUnreadableCopyGivesWayToAnother`.
