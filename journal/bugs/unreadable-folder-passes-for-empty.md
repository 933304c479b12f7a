# A folder that could not be read passed for an empty one

**Found by** a model that read the code, as a lead.

**How it showed.** Yesterday's folder with `depot=007` could not be read, so tonight's `depot` became a number on a real cluster. By the code, a folder that could not even be examined
was also left out of a filtered source, if another beside it could be.

**Cause.** `FolderStore.levelOf` left every failure for the listing to report, but folders that are ruled out are never listed. And `Files.isDirectory` answers no if it cannot tell,
which also hid a link into a forbidden folder from every listing.

**Fix.** A level keeps its failure. It refuses the run where the folder has a say in a key's type, and a folder that may hold wanted rows is listed, and fails there.
To throw at once would be shorter, but then tomorrow's unreadable folder would stop a night that needs nothing of it.
The first version also refused the repeat of a published key. A run that exists now passes over such a folder.

**Tests.** `FolderPruningTest.aFolderThatCannotBeExaminedDoesNotPassForAnEmptyOne`, and `aLinkThatLeadsNowhereIsNoFolder` for the other direction.

**Cost.** A pipeline that reads an undeclared key below an unreadable day is refused, until `hive_types` declares it.
