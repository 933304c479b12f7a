# The hard night, prepared: all rows, in piles

## The problem

On the hard night the filter may not pass the dedup, so the [stable scan](preparing.md) drops no row, and `prepare` stored nothing. A run [scans twice](reduce-by-key.md): five columns for the keys of the passing rows,
and then all 17 behind a sieve of those keys. The target is a close in half of that time.

## The options

Bytes are for one event, of which Parquet has 51. Only the last line was built and **measured**. The others are **arithmetic**, from [the sizes of the columns](pages.md).

| Stored | Bytes stored | Fetched at the close | Against it |
|---|---|---|---|
| Nothing | 0 | 59, measured | |
| All rows as pages | 28 | 56 | Both scans would fetch them all. |
| Passing rows apart from the others | 28 | 30 | Just half of the bytes, so not half of the time |
| Passing rows, and only the keys of the others | 7 | 58 | The rivals are in every row group, so the originals are fetched for them. |
| Passing rows, and the key and order of the others ([the design](stored-work.md)) | 18 | 19 | A task would send other rows with the shelf than without it, so two attempts' digests would differ. The plan itself would have to blank the other columns, and ties would have to look at the filter's columns first. |
| Only the rows of those legs that pass anywhere so far | 7 | 8 | One late row with a new leg would have the whole night read again. |
| **All rows: the passing ones apart, and the others in piles by `leg`** | **27.6** | **8.3** | It stores half of the night, and its gain depends on the data. |

The sieve [already tests each key column alone](small-sieves.md) where that has few values. On this night 5 of 24 legs have a passing row, so it drops four fifths of the rows by one column. Piles let it do that before they are fetched.

**Since every row is kept whole, nothing had to be proved about ties, errors or plans.** The sorting is only a zone map. So it is no part of a name, and rows that were sorted for another day's filter are still right.

## How it works

- The planner notes the filter that waits above a dedup or a window, with the keys (`LateFilter`).
- `prepare` takes the term of it that passes the fewest rows of a split's first batch, if that is under a quarter. It takes one term and not all, because the sieve's first scan leaves out the terms that drop little, and must still be able to skip the piles.
- The passing rows are the split's entry. The piles lie just before it, and the entry has their values, sizes and checksums. With entries of their own, the leader's index of a full night would have been 100 MB in place of 8 (arithmetic).
- A scan that tests the term needs no pile. Any other asks its filters about each pile's value. The piles of values with passing rows lie together, so they take one request.
- If one wanted pile is damaged, the split is read from its file. So it is if the piles are larger than the columns that the scan needs of the file.

## Figures (measured)

This is `bench/store/closes.py` on 60 million events in 902 files (seed 58231), with two workers of four slots. The store and all nodes shared eight cores with other work, on a machine of 32 with a load of 85 to 260.
All outputs equalled the reference's. The three rounds ran in turn, each on new processes, and 0.15.0 ran once before them.

| | Seconds | MB through the store | Workers' CPU s |
|---|---|---|---|
| 0.15.0 | 27.5 | 3,906 | 72.7 |
| Unprepared | 21.6, 18.7, 23.4 | 3,734, 3,687, 3,853 | 51, 49, 53 |
| Preparing 99% of the files, which stored 1,640 MB | 24.8, 18.9, 23.6 | 4,643, 4,642, 4,643 | 61, 51, 60 |
| **The close** | **17.1, 13.3, 18.3** | **605, 622, 626** | 32, 35, 36 |

**The close moved a sixth of the bytes, but took 0.71 to 0.79 of the time, where the target is a half.** That is a miss on this machine. The target's 200 million events on quiet cores were not measured.
The bytes need 1.5 s of the link. Of the last close's 18.3 s, 3.9 were admission, 2.8 the first scan, 6.3 the second, and 5.3 the rest. The scans made about 3,000 requests on 400 new connections, and each was only eight tasks, since tasks are sized by the entries' bytes.
The requests go by the files, so a night with larger files should fare better. The next step is to lay a bundle's entries side by side, after all of its piles, which would spare over half of the requests (arithmetic).

Preparation and close together moved 1.4 times the bytes of the unprepared run. The main job's limit of 1.15 is not met here.

## What is left

- Where no key column has few values, or passing rows have them all, a close fetches about half of the unprepared bytes (arithmetic). Blanking in the plan would bring that to a third.
- The full night would store about 830 GB (arithmetic), which is over the default bound of 500 GiB. [`prepare` then stops short of it](#beyond-the-bound).
- Both scans fetch all columns of the passing rows, with a request for each file. A pile is asked for only once its entry has come.
- Only `prepare` makes piles, so a second run of an unprepared hard night gains nothing.
- `explain` counts only the entries in the bytes to fetch.

## Beyond the bound

The leader deletes the oldest work beyond the bound once a minute, and each pass of `prepare` stores what is missing. So by the code, a night that outgrew the bound was fetched and stored again without end.
Deleting the newest in its place would loop as well. A larger default would only move the edge, and cost every user's store more.

Now a pass stores no more once its night has nine tenths of the bound, and names the files that it leaves to the run. A batch under way counts with its files' size, which its rows never much exceed, so the slots together cannot overshoot.
With a bound of 1 GiB and 40 million events, it prepared 1,407 of about 1,780 files as 967 MB, ended, and the close was published. Two nights that are watched at once, and that outgrow the bound only together, still push each other out.

## Wrong guesses

The filter was at first looked for only among the columns of the scan itself. An independent tester (a model) found that a view of the files, which renames them, hid it.

The first test passed without ever fetching a pile. It drew `leg` and `kind` from `hash(i, 2)` and `hash(i, 4)`, whose last bits agree, so no failing row had a passing row's leg. Only the assertion that damage costs bytes showed that.
