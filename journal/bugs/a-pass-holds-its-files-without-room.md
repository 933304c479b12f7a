# A pass held its files in the heap without room for them

- **Found by** the developer (a model) of [the room for files](../room-for-files.md), by reading.
- **How it showed.** It was not seen. Many large passes that waited for their turn could together have filled the leader's heap.
- **Cause.** A pass gave its share of `FileRoom` back as soon as its files were pinned.
- **Fix.** It keeps half of the share until it ends. Pinned files took about 560 of their 2,048 bytes in that entry's trial, and with the whole share a close of over 262,000 files would have waited for its own night's pass.
- **Cost.** With the default heap, a close of over 524,000 files does wait for the end of such a pass.
- **Test.** `FileRoomTest.passesThatHoldTheirFilesLeaveRoomForTheCloseButNotForEveryOtherPass`. No test has many passes on a real leader.
