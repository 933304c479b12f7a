# A CSV file whose writer had stalled was billed short

**Found by** reading the manual, which admitted it.

**Cause.** A file passed for complete if its size stood still until the commit.

**Fix.** The look before the commit also asks whether a process has the file open for writing (`Writers`, from `/proc`). A listed size is the way on for a program that never closes its file.
A lease would show any user's writer, but only the file's owner may take one, and a writer that comes meanwhile sends the holder a signal.

**What cannot be fixed.** A writer on another machine, of another user, or one that opens the file for each append leaves no sign. `id`, `1` from such a writer and the same
bytes from one that has finished are equal in all that can be seen, and only the second may be billed.

**Cost.** One pass over the machine's open files before the commit of a run on plain CSV without listed sizes.

**Test.** `InputFilesTest.aFileThatIsOpenForWritingIsNotFinishedUnlessItsSizeIsListed`; the rest in `KnownInputIssuesTest`.
