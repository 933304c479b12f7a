# Checks that read the pinned version

Until 0.18.0, a checksum and the search for copies read whatever the store held at that moment. The argument was that the scan fails on any
other version than the pinned one, so a check of another version could do no harm. Stored rows and checkpoints broke that argument: they stand in for the
scan, and nobody opens the pinned file at all. A correction that landed between the listing and the checksum passed `--expect`, and the wrong file was billed.

## Options

| Option | Why not |
|---|---|
| Have stored rows ask the store whether their object is still there | It costs a request a file in the close, and the file could be put back between the check and that request |
| Compare the ETag that a check reports with the pinned one, in each check | A folder has no ETag, and the next check to be written would forget it |
| One way of reading, `PinnedVersion.read`, which every inspection of a pinned file takes (chosen) | |

It opens an object by its pinned ETag. In a folder it applies the scan's own test of size, fingerprint and time, and asks after the reading whether the file was written meanwhile.
A copy that fails is reported as another version, with no checksum and no starts, so a caller that forgets to look still cannot pass it. A run is then refused, and `prepare` leaves the file to its next pass.

## What that did not cover

- **A large file in a folder can be corrected with the same size, time and fingerprint,** as by `cp -p` of one changed amount. Only its stamp (inode and time of change) tells. A checkpoint is named by the stamps of the listing, and the checksum read the correction.
  Workers cannot compare stamps with the leader's, since two mounts need not agree on inodes. So the leader looks again after the last check (`ListedStamps`), at one `stat` for each file of over 256 KiB.
- **The same correction after the checksum and before the scan** billed a file that the list rules out. Before the commit, the stamps of the run's reads are compared with those of the listing, which takes no I/O.
  Only if they differ, and the leader sees a difference too, are the source's large files hashed again. Failing at once would have failed a night for a `chmod`.
- **Verified checksums** were stored under the stamp that the file has now, and so could vouch for an earlier pin of a small file. Their name now has the pinned fingerprint too.

Copies on the workers' own disks have a stamp each, and only their sum is kept. They have no stored work, and are held to size, time and fingerprint alone.

## The record after a checkpoint

Of the stages that scan a source, one hashes the bytes that none decodes. That duty depends on the other stages, so a checkpoint of a narrow scan could be adopted by a plan in which it is the only scan.

| Option | Why not |
|---|---|
| Make the duty part of the stage's name | The checkpoint is lost whenever an edit moves the duty, which is the very edit for which checkpoints exist. Its rows are right in either plan. |
| Have every scan hash all bytes | A narrow scan of a folder would read every byte a second time |
| Complete the record before the commit (chosen) | |

A large file of a folder that a checkpoint stood in for, and that the run's reads do not cover, is hashed whole. That copy must be the pinned one, and have all that was read. It costs the reading that the duty would have cost.
A task still sees more of the plan than its name covers, but that now reaches only its report.

## The test

`RacesTest` takes a night through the leader's own admission, and replaces, cuts, copies or withdraws one file at each step in turn: before the listing, around each survey and check, before the tasks and before the commit.
It does so with nothing stored, with stored rows and with checkpoints, in a folder and in MinIO. The seed chooses the format, the size and the kind of list. The expected cents are known by construction.
On 0.18.0 it bills stale, cut and doubled files from both kinds of stored work.

## The cost

`reckon explain` without a cluster admitted 86,400 small CSV files in 900 folders, with a `SHA256SUMS`, three times in turn with 0.18.0. The time includes the start of the process.
It had 8 cores of a machine that was heavily loaded, so the seconds of CPU say more than those of the clock. Admission through a cluster, and from a bucket, was not timed.

| Release | Seconds | Seconds of CPU |
|---|---|---|
| 0.18.0 | 18.9, 19.8, 20.1 | 26.6, 26.7, 25.3 |
| With these checks, and the new rules for lists | 20.8, 18.2, 23.0 | 28.1, 27.0, 27.7 |
