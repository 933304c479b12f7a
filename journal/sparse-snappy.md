# Snappy with vectors, and why not sparsely

## The problem

On real one-core workers the scan of 60 million events took 5.4 CPU s, of which Snappy took 3.9, and the threads that read the disk
took 0.5 to 1.5 more. The filter keeps 5% of the rows, so we set out to produce only their bytes. That cannot pay. What did pay helps
every selection. The earlier attempts are in [parquet-reader](parquet-reader.md#snappy) and [speed](speed.md).

Figures are thread CPU times on an EPYC (Zen 5, AVX-512, 3.3 to 3.6 GHz by a chain of known latency) under a load of 60 to 150. Old and new
ran in turn or side by side, and every output was compared. Means were 10 to 45% above the best times. None is from a real machine of a cluster.

## What the pages hold

One row group of 122,880 rows. A byte's depth is the number of copies between it and a literal.

| Column | Stored bytes a row | Tags a row | Commonest tags | Mean depth |
|---|---|---|---|---|
| `event_id` | 17.0 | 3.87 | a copy of 4 for the length, then anything | 13 |
| `shipment_id` | 7.1 | 1.83 | a literal of 4 and a copy of 4, in four rows of five | 6 |
| `customer_id` | 4.5 | 1.62 | a third of the rows have no literal | 80 |
| `event_time` | 6.6 | 1.97 | 4 and 4, or 3 and 5, at random | 39 |
| `received_at` | 6.9 | 1.99 | the same | 36 |

These counts ruled out three ideas, which were not built:

- **Only the kept rows' bytes.** The compressor copies from the latest match, so the rows that share their high bytes form one chain. At a depth
  of 36, 5% of the rows lead through most of the others. Text needs every length, to find the next value.
- **Skipping fragments.** No copy crossed a boundary of 64 KiB, but each fragment has 160 to 400 kept rows.
- **Regular patterns.** The most regular column breaks its pattern about every fifth row.

## The roofline

The five columns have 11.3 tags and 42 stored bytes a row. The scalar loop must load a tag to find the next, which takes about 10
cycles for a literal and a copy, and it guesses wrong where literals come at random. Without that chain there are three steps. The wide
operations were counted in the compiled loops, which get through about two a cycle here.

| Step | Work | Least cycles a row | Measured, a tag of `shipment_id` |
|---|---|---|---|
| Find the tags | about 45 wide operations for 64 bytes | 15 | 1.5 cycles |
| Work out source and target | about 45 for 16 tags | 16 | 1.4 |
| Move 16 bytes, with both bounds checks | 7 instructions and one store a tag | 11 to 16 | 2.0 |
| All five columns | | 42 to 47 | **62 to 66 a row, against 117** |

## The design

`SnappyMoves` takes 2 KiB at a time. Every byte of a vector is taken for a tag and points at its successor. Five lookups of that table in
itself give steps of up to 32 tags, and only one lookup depends on the vector before. A running sum then gives every tag its
target. The stretch is copied behind the output, so a literal and a copy are the same move, with no branch between them. A tag that is long,
overlaps its source or reaches before the page is marked, and goes through the same checked code as before.

Microseconds a page, the best of 100:

| | `event_id` | `shipment_id` | `customer_id` | `event_time` | `received_at` |
|---|---|---|---|---|---|
| The scalar loops | 1,724 | 508 | 952 | 537 | 492 |
| Vectors, with a scalar step from one to the next | 1,166 | 489 | 377 | 485 | 512 |
| That, split into two loops through memory | 1,203 | 462 | 350 | 457 | 477 |
| Vectors only for tables by byte, and a scalar walk of literal and copy | 1,051 | 402 | 407 | 428 | 452 |
| Lookups in two vectors, and no scalar step (**kept**) | 909 | 390 | 296 | 399 | 404 |
| That, with moves of 8 bytes | 1,736 | 454 | 322 | 388 | 394 |
| With moves of 32 | 993 | 407 | 334 | 441 | 442 |
| With stretches of 1 KiB | 1,041 | 444 | 345 | 446 | 460 |

The losers were throwaway programs. The scalar walk looks close, but its means were no better than the old loop's on three columns: the compiler
spills its registers. Unrolling the moves by hand gained nothing. An unsigned test of the source was not merged with the vector's own check.

Of 29 other pages, from pyarrow and DuckDB, none was slower. Short words gained 5.8 times, small integers without a dictionary 3.5 to 5,
UUIDs 2.2, sorted keys 1.2 to 1.3, and text of long repeats nothing.

## What the Vector API costs

**The start-up cache.** With `--add-modules jdk.incubator.vector` the JVM prints a warning and links no class ahead of time, and it refuses a
cache that was recorded without. So `VectorApi` loads the module later, through a call inside the JDK that the launcher exports. A recording
process must not do so: no cache came of one that had.

**Compiling.** Uncompiled, the first megabytes took a second. Getting there takes 2.6 to 3.0 CPU s, most of it for some 1,300 small methods
of the library. Lower thresholds for our loops cut that to 1.7 s, but three of five such processes never became fast. That is more than a
night of 60 million saves, so `SnappyTrial` never runs beside a task. As a late step of the idle warm-up, it left a worker scalar for good if a
task came first, as one always does on a local cluster. So a worker with a heap of 1 GiB or more races again
in any lull. Racing as the worker starts (45f0b2e) was taken back: on a local cluster with AVX2, a first run of 200 million events then spent 16 to 18 CPU s
outside its tasks, against 8 to 9 before. At first a busy
worker also ran the trial, after 8 GiB. On real one-core workers that took over 2 CPU s from a run and lengthened its slowest scan, so it was removed.

**Narrow vectors.** The first source was right with 16, 32 and 64 lanes. Until [the second round](#a-second-round), with AVX2 it tied with the scalar loops over the five pages (0.86 to
1.47 times their speed). Hence a race, rather than a rule about processors, and the scalar loops stay. No ARM or Intel machine was tried.

## The disk

A row group's 6 MB were 13 reads of 512 KiB into small pages. CPU ns a row in the reading threads, on a virtio disk:

| | |
|---|---|
| As it was | 16.5 |
| One buffer in huge pages, reads of 512 KiB | 5.8 |
| The same, reads of 2 MiB | 3.7 |
| One read, small pages | 5.6 |
| One read, huge pages (**kept**) | 2.3 |

## The whole scan

CPU ns a row for 17 columns through `ColumnReader`, warm. In eight files of a full night, read past the cache, with 5% of the rows kept:

| | Scan | Disk | Sum |
|---|---|---|---|
| Before | 77.2 | 16.5 | 93.7 |
| Snappy with vectors | 48.0 | 16.5 | 64.5 |
| Text of equal lengths passed without waiting for each, no shifted row numbers, and one read | 43.1 | 2.3 | **45.4** |

From the page cache, before and after. The last four are one of those files, written again:

| | 5% of the rows | All rows |
|---|---|---|
| The night, by DuckDB | 79, 45 | 139, 110 |
| pyarrow | 72, 48 | 156, 133 |
| Spark | 88, 57 | 135, 123 |
| pyarrow with zstd | 91, 82 | 176, 166 |
| Keys as text: UUIDs, numbers with a prefix, URLs | 204, 141 | 295, 218 |

Of the 43 ns that are left, the moves take about 13, finding 9, the sums 6, and the copy from the read buffer 6.

With that first trigger, a local worker that started from its cache settled 20 million events (seed 73519) 16 times. Its trial fell into the tenth run, which took 9.8 CPU s.
Its tasks took 2.9 to 3.8 s in runs 2 to 9, and 2.0 to 2.7 s afterwards, while the machine's load was also falling.

Without vectors the scan took as long as before, or up to 5% longer. `-XX:-UseFPUForSpilling` took 8% off that, but nothing that we could see off a
whole run, so it is not set.

## A second round

Microseconds for the five pages, the best of 60 or more, on a loaded core. Only figures of one row ran side by side. [scan-task](scan-task.md) has the whole task.

| Variant | It | Against | |
|---|---|---|---|
| AVX-512: 32 tags to a vector in the plan, misfits as bits, stretches of 4 KiB (**kept**) | 2,209 | 2,308 before | Other runs showed 4 to 11% |
| AVX-512: lookups in one vector, as narrow ones need (467c6c6) | 2,337 | 2,209 | So there are two ways to find tags, and one to plan and move |
| AVX2: lookups in one vector of 32 bytes (467c6c6) | 3,899 | 5,403 in two vectors, and 5,413 scalar | |
| AVX2: in one of 16 bytes (**kept**) | 3,584 | 4,254 in 32, and 5,549 scalar | One instruction a lookup, not six |
| AVX2: four scalar walks from guessed starts, which soon meet the true tags | 4,895 | 3,936 | A throwaway |
| No Vector API: those walks, then a loop that plans, or tables | 4,799, 5,547 | 5,344 scalar, and 1,996 with AVX-512 | Throwaways |

The tests run whichever way to find tags suits the machine. `-XX:UseAVX=2` selects the other.

**Compiling, again.** The optimizing compiler needs only 30 ms for a loop. The seconds went into running the library uncompiled, and into compiling its methods one by one. Early compiling
had failed because a vector that is carried from round to round has no known type where it is the receiver of `add`, unless the library has been profiled. Such vectors are now arguments.
The trial calls the loops on a page of 384 bytes, and the launcher lowers their thresholds and raises the library's:

| Thresholds of ours, and of the library | 1, 1 | 0.02, 1 | 0.02, 10 | 0.005, 10 (**kept**) |
|---|---|---|---|---|
| The trial's CPU s | 3.2 | 1.5 | 0.64 | 0.55 |
