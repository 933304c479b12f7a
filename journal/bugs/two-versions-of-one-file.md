# A run mixed two versions of a file, or took one for another

**Found by** independent testers (models), in four forms.

| It showed as | Cause |
|---|---|
| Tables from two versions of one file, after a backup was moved over it | Only a newer time counted as a change, and reads with different stamps were compared only for files on several machines. |
| Corrected input under an open key got the wrong input's invoices | An open run was compared by fingerprints, unless a file was dated after its admission. |
| The same object, uploaded again to an encrypted bucket, was "other input" | Every ETag without a dash was taken for an MD5. |
| A committed run was never made again from a plain copy of its input | Its scans demanded the pinned times. |

**Fix.** One rule, in `Inspection`: the same stamp of the same copy proves a file unchanged, and in every other case its bytes decide.

- A file of over 256 KiB must have exactly a time that was pinned for one of its copies. A smaller one is hashed whole, so its time no longer matters.
- Reads under several stamps are compared with one copy before the commit. A stamp is taken before and after each split, and counts only if it stood.
- A plan keeps a hash of its files' stamps. A repeated key attaches at once if they are equal, and else waits for the run's hashes.
- A run that is made again reads any copy, and must agree with its committed record.
- Another ETag proves a change only in bytes that the run did not read, and only if the present ETag is seen to be the object's MD5.

**What lost.** Demanding the pinned stamp in every scan: `chmod` and a backup by hard links change it, and mounts of one share may not
agree on inodes. Dropping times altogether: a run could then read one file from before a correction and another from after it.

**Left.** `touch` of a large file still fails a run that has yet to read it. Only a hash taken at admission could tell it from a
correction, and that reads 1.7 TB for the main job.

**Cost.** One more `stat` for each file at admission and for each split, and a few bytes of plan for each copy with its own time.

**Tests.** `ChangingFilesTest`, `InputFilesTest.eachCopyMustHaveATimeThatWasPinned`, `BucketInputTest.anotherETagProvesNoChange`,
`LostStagingTest.runIsMadeAgainFromAPlainCopyAndItsOpenKeyTakesNoOtherInput`.
