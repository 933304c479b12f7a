# The serial parts of a close

## The problem

[At full size](the-proof.md), 7.6 s of a close passed before its first task, and 15.2 s on a leader that had just started. The commit took another 1.2 s. The aims were 3, 5 and 0.5 s. **The first two are missed,** and the third is met only on the slow store, where it was met before.

## Where the time went

The night is `generate --events 1e7 --uploads 96 --seed 7141`: 85,416 files on the slow store, all prepared, of which 1% are touched before each close. One coordinator with both compilers shared four cores with one running worker, on a machine whose load was 35. Seconds from the client's start, in 0.19.0:

| | A leader's third close | Its first, just after its start |
|---|---|---|
| Listing, and the guards on it | 0.8 | 1.3 |
| Naming the files, and reading their facts | 0.3 | 0.5 |
| The footers of the late files | 0.5 | 0.6 |
| Pinning | 0.1 | 0.4 |
| Naming the rows on the shelf, beside the samples | 0.4 | 1.1 |
| Planning, encoding and the ledger | 0.3 | 0.6 |
| Decoding, and encoding for the workers | 0.2 | 0.3 |
| **To the scan** | **2.7** | **4.9** |
| The leader's processor seconds | 3.8 | 12.8 |

The profile is flat: some fifty passes over the files, which allocate 2 GB, and pauses for garbage of 0.35 s. A cold leader runs the same passes in profiling code while the compilers take a quarter of its time.

**With new workers, most of the time is theirs.** The listing and the facts pass while they start. Binding, the late footers and the samples all need one, so everything else follows the first worker's join.

## What was changed

Processor time is in samples of one profile each, of about 5 ms, on a crowded machine. The changes came in two builds, so each is judged by its own part of the profile, and none by a wall time of its own.

| Change | Its part of a warm close, before and after |
|---|---|
| A name of stored work hashes half the bytes: numbers of varying length, shorter marks of classes, and a digest that has taken the scope already | 26 and 18 for the rows; cold, 167 and 95 |
| The search for copies [hashes words](bugs/uuids-in-names-slow-admission.md), and groups only files whose footers' hashes repeat | 34 and 15 |
| Pinning makes no tree, map or string for a file in a bucket, and the roots are not resolved for each | 23 and 11 |
| A long plan is deflated in parts side by side, which are still one zlib stream, and paged side by side | 23 and 10 in a row for the ledger, 36 and 13 for the workers |
| Late footers are read beside the stored facts, in eight shares and not two, so that workers which join later get some | One worker's footers took 0.5 s, and 0.3 with sixteen shares. Eight were not timed. |
| Rows are named while their index is fetched, and hints are made by runs of files | Not timed |
| The leader plans during its 750 ms of waiting for further workers, and again if one comes (`EarlyPlan`) | At most the planning, 0.3 s. No run here had to wait, so it is not timed. |
| A coordinator collects garbage on four threads and not two | 752 ms of pauses and 515, in one pair that also changed the tenuring and the pages |
| Once workers on eight hosts have probed it, each idle coordinator admits a made-up prepared night of 20,000 files six times (`MadeUpClose`) | The next close took 7.0 and 7.3 processor seconds, against 12.8 to 13.3 on a new leader and 7.1 to 8.5 on one that had only prepared. The rehearsal takes about 30. |
| A large worker loads its codecs, its network and the store's client side by side (`EarlyLoading`) | It joined after 3.0 s, and 4.0 before, in single runs at loads of 68 and 82. That shows little. In the quicker run the trial of Snappy's vectors won only at its second try. |

The rehearsal goes through the real listing, facts, pinning, shelf, planning and encoding. Only the bucket, the worker and the shelf are made up. Fewer hosts do without it, since their coordinators usually share cores with workers.

## All together

`bench/store/admission.py` ran the commit before these changes and the same with only them, in turn, on an otherwise idle AMD EPYC of 32 cores. Its night had another seed and 4 million events. The leader has four cores, and eight workers start with the client. Seconds to the first task:

| | Before | After |
|---|---|---|
| The leader that prepared | 6.45, none, 4.99 | 5.23, 6.46, 4.43 |
| Of it, from the shelf to the ledger | 1.28, none, 1.04 | 0.94, 0.99, 0.87 |
| Again, on the same workers | 2.19, none, 1.74 | 2.07, 2.03, 1.65 |
| A leader that has just started | 6.97, none, 5.54 | 6.14, 7.45, 5.70 |
| The commit | 0.40 to 0.50 | 0.41 to 0.49 |

**The ranges overlap, so this shows no gain in all.** In the first and third pairs the leader that prepared gained 1.2 and 0.6 s, and the one that had just started gained 0.8 and lost 0.2. The second pair lacks its first half, which ran out of time, and its second half waited 278 s for the host's cores.
The store ran out of heap during every preparation, and has a larger one since. Of the 4.4 s, 3.3 pass before the files are pinned, against 1.0 with running workers. That is the workers' start and their first requests, and stands in the way of 3 s.

## The commit

With 19 files it is ten requests in a row at 32 ms, and the upload of the input's record of 4.2 MB. With 1,200 files it took 0.54 and 0.73 s. The look for the files took 80 ms there, beside the 150 ms of the record.
So **looking for files as they land would gain nothing,** and was not built. Writing the record early would gain about 0.1 s, and leave one behind for every night that fails its checks. Each of the other requests guards the logbook.

## What was not built, or did not help

| | Why |
|---|---|
| Keeping names and facts from the last pass of `prepare` | A new leader has none, and the comparison of a file with what was kept costs much of what its name does. |
| Only the quick compiler | A cold close took 6.2 s against 5.5. It lacks the processor's instructions for SHA-256. |
| Huge pages for a coordinator | The system's time stayed at 1.9 s. |
| A listing that cuts its ranges by the last one's | The listing ends before the first worker joins. |
| Paging the files in the ledger's plan, so that a successor decodes none | Decoding and encoding for the workers are 0.2 to 0.3 s of a take-over, by the profile. No take-over was timed. |
| Counting the wait for workers from their first probes | Planning now fills half of that wait. |
