# Room for files in the leader's heap

## The problem

A file takes memory on the leader from the moment it is listed until its run is planned. The only bound was 500,000 files for each glob, and a filter on `day=` folders makes one glob of each folder.
So a query over half a year listed 15 million files and ended the leader, and its client's repeat ended the next one. Six large nights that came together filled the heap too, and the check of the heap then refused them all as too large, for good.

Nobody knows a request's files before they are listed, so room cannot be reserved ahead.

## Options

| Option | Verdict |
|---|---|
| Count each source's globs together, and nothing more | It ends the first bug, but not a request of many sources, nor many requests. It is built as a part. |
| Look at the heap, as for plans | The heap cannot say who is to blame, and by the time it is full, collections depose the leader. That was the second bug. |
| One large request at a time | Two usual nights would be admitted in turn, and a high one would wait behind a low one whose input hangs. |
| Take room as files are listed; when it runs out, the lowest request gives all back and starts again | It lists twice, and needs a way to unwind a planning from any of its threads. |
| **Take room as files are listed; the largest request may always go on, and the others share the rest** | Chosen. Nothing starts again, and no circle of waits can form, since the largest never waits. |

`FileRoom` has two thirds of the heap, at 2 KiB a file. One request may take three quarters of that, which is 1,048,576 files of the default 4 GiB, and so has room for the million data files of an Iceberg scan.
Of the last quarter, low requests may fill a half and normal ones three quarters. So a high request that waits has more files than any other but the largest, and is the next to go on. The first 5,461 files of a request never wait.

Listings of folders and buckets count each file as they meet it, and so does the reader of an Iceberg table's manifests. The files of earlier runs count before they are pinned, and those on the workers' disks as each machine answers.

## What a file takes

The 2 KiB are an estimate that we tried, and did not measure file by file. With a heap of 700 MiB, one request may have 179,200 files. A run of 177,000 small Parquet files in three sources and a high one of 59,000 were submitted together, and both were published.
The heap had one full collection, which left 132 MiB, and at most 621 MiB were in use after a concurrent cycle, garbage included. A run of 236,000 files was refused by name.

## What is left

- A request whose input hangs keeps the room that it has taken. Another large one waits for it for ten minutes, and is then held like one that gets no turn.
- A folder's names are read whole before they are matched, so one folder of tens of millions of names is not bounded.
- A pass of `prepare` gave its room back once its files were pinned. It now [keeps half](bugs/a-pass-holds-its-files-without-room.md).
