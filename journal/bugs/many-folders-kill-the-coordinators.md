# A query over many days ended one coordinator after another

An independent tester (a model) found it. Half a year of `day=` folders with 86,400 files each ran the leader out of heap, and the client's repeat did the same to the next one.

**Cause.** The limit of 500,000 files held for each glob, and a filter makes one glob of each folder that it lets pass.

**Fix.** `FoundFiles` counts all globs of a source together, and [`FileRoom`](../room-for-files.md) all sources of all requests, as they are listed.

**Cost.** A source whose several paths together have over 500,000 files is now refused, as the manual always said. So is a request of over a million files. Each listed file takes a lock and an entry in a set.

**Test.** `ManyFilesTest`, `FileRoomTest` and `FoldersTest.theFilesOfAllPathsOfASourceCountTogetherAndEachOnce`.
