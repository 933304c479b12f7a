# Preparing without pauses

## The problem

At full size, [preparing took 394 s](the-proof.md), though the same scan took 324 s inside a run. And [regrouping](slices.md) was about to add to that.
We have no timeline of that preparation, so this split is arithmetic: about 30 s until all footers were read, twice 10 to 15 s for a pass's tail and the next one's listing and pinning, and the last tail.

**A wrong guess** was that slots idle between their batches, and need to fetch ahead as a run's tasks do. On the slow store the link is full from the first batch to the last, since a worker's other slots take up what one leaves. So that was not built.

## Long passes

| Option | Verdict |
|---|---|
| Deal in the background, and let the next request join by an id | It needs a new field, and an answer that says only what is new. A second client must not join, or it would get an old listing. |
| Let the next pass list while this one ends | Two passes would have to agree on the files that are under way. |
| **Let a pass go on while its client polls its ticket and no other pass waits** | Chosen. The polls were there already (`PassTimes`). Ten minutes bound it, so that bad and new files are still reported. |

A long pass has to take workers that join, and to ask a silent slot again, which the next pass did before. Its last batches are half as large as they were, for slots of half the mean speed. That was not timed alone.

With 37,424 files of 27 GB at 150 MB/s, the link needs 181.5 s. Preparing took **187.5 s, against 192.3**, in one run each of two workers on a crowded machine. The old build's link fell to 96 and 43 MB/s for twice four seconds at the end of its first pass, and the new one's never below 144.

## The head start

Footers are read before any row, since a file's rows are named by the source's columns and types, which the last footer may still change.

| Option | Verdict |
|---|---|
| Have each batch read its own footers | Pinning would have to work on workers, and file by file |
| A first pass over a few files | The workers would idle during the second pass's footers |
| **Bind a second time on the first sixth, and deal that while the other footers are read** | Chosen. It is a guess, whose outcomes count only for files that the whole source pins alike (`HeadStart`). A wrong guess costs a sixth of the reading at most. |

It takes 2,048 files without a stored footer. With 5,400 files of 3.9 GB, 200 ms a request, 150 MB/s and one worker of four cores on a machine of its own, preparing took **36.2, 36.1 and 34.6 s, against 39.9, 39.1 and 39.7** (`57ad5018` and the commit before it, in turns). No pass ended there, so that is the head start's gain.
With 30 ms a request the footers take so little that it gained nothing that we could see. At full size we expect about 20 s, if the store serves footers beside a full link.

## Regrouping

It follows the scan, so all of its time counts. On a crowded machine one thread fetched and routed a lot of 732 MB in about 15 s, and two threads in 9 s, in one run each. With 48 lots on 128 slots, most cores were idle.

| Option | Verdict |
|---|---|
| Regroup during the scan | The last lot still takes its whole time after the scan |
| The same, with small lots at the end | Every task of a close would make a quarter more requests |
| **Route a lot on several threads** (`a6e5366d`) | Chosen. Each has a stretch of the files, a router and half of a slot's memory. Only a lot that fills several routers' buffers is cut, so pages keep their size. |

That allowed 16 lots of up to 3 GB, one for each worker (`41a6be55`). Such a lot lay on the local disk as routed pages, and again as a bundle, before its first byte was sent.
The entries' sizes are known once they are routed, so `Shelf.store` now makes each as its stripe is uploaded. That was not timed alone, and no lot of over 2 GiB was run on one machine.

The first measurement came out slower than the old build, and so found [a bug](bugs/slow-upload-repeats-a-prepared-batch.md).
