# The checks of 0.9.0

## Is the main job slower?

The release adds an index to the settlement, a logbook entry to each numbering run, a new DuckDB and measurements on the
workers. It takes away the sampling of rows in every scan. We expected these to cancel, and could show no difference.

    bin/reckon bench --events 2e8 --seed SEED --dir DIR --workers 4 --slots 2 --cores 8 --runs 3

0.8.0 (`9f94e8c0`) ran the SQL without the index, in turn with the new code, on an otherwise idle virtual machine with 32 cores of an AMD EPYC.
Later runs replace the one before. Every run waited for one round, and its seven tables equalled the reference. These are seconds.

| Seed | Code | First runs | Median | Later runs | Median |
|---|---|---|---|---|---|
| 61873 | 0.8.0 | 9.65, 10.69, 8.46, 8.52 | 9.1 | 5.54 to 7.31 | 6.4 |
| 61873 | `cbc1a72c` | 10.27, 8.40, 7.37, 8.07 | 8.2 | 4.62 to 7.74 | 5.9 |
| 27459 | 0.8.0 | 6.93, 8.30, 6.49, 8.49, 6.61 | 6.9 | 4.73 to 6.04 | 5.5 |
| 27459 | `b03faf5a` | 7.81, 7.89, 7.03, 8.11, 6.40 | 7.8 | 4.35 to 6.68 | 5.1 |

The host was busy during the first series, so we ran a second on the final engine. First runs favour a different release in
each, and the new code has both the best and the worst later run. One release varies by 30% or more between clusters, so
five rounds cannot show a difference of under about 10%.

## Tests that need tools

Without MinIO, two classes ended in errors. Each test had to remember its own assumption, and CI installed every tool first.

| Option | Verdict |
|---|---|
| Add the two missing assumptions | The next test would forget again. |
| Run the whole suite a second time without tools | It doubles CI. |
| A rule on the source that only `Tool` may look for a program | It misses one of the two errors, a teardown after a start that was skipped. |
| Fixtures get tools from `Tool`, which notes who asked, and CI runs only those again without tools | Chosen. |

Fixtures that merely fall back, such as from namespaces to loopback addresses, are not run twice. For those, the whole suite
was run once in a fresh clone whose `PATH` had only Maven and Debian's required packages.

## The time of the tests

On a loaded machine, `storage` took 5 minutes, `kernel` 2, `ledger` 4 and `node` 5, and the acceptance tests wait for all of them.
With one process for every eight cores, the first two took 1.8 and 1. Running the acceptance tests beside the others would save more,
but takes two builds in one tree that recompile under each other. Two windows over ten times a worker's memory were 735 s of one
class's 929 s, so each now has a cluster and starts first.

Once, at a load of 130 on 32 cores, `FaultSchedulesTest.theLeaderIsKilledNearTheEnd` ended before its trap saw 95% of progress, so no fault
was injected. We did not find the cause, and changed nothing for it.

## Splitting the flat packages

`sql`, `input`, `rewrite` and `coordinator` were split by a script on the compiler's tree API, so that the commits change only packages,
imports and visibility. The price is about 890 classes and members that became public. The new packages name concepts, but are not
layers: `ModuleBoundariesTest` forbids cycles only between top-level packages.
