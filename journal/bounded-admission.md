# Bounded admission

## The problem

The leader reads footers and samples, and both were as large as the file made them. A sample was bounded in rows, a footer
at 512 MiB, and the survey kept every footer until it had seen the last. DuckDB ran with its default limit, most of the machine.

Peak resident memory of the leader, which is 0.4 GB after a small run. Workers had 2g.

| File | On disk | 0.2.0 | Now | Result now |
|---|---|---|---|---|
| A list with 256 MiB of text | 9 KB | 2.2 GB | 0.44 GB | the worker names file and column |
| One text of 900 MiB | 29 KB | 4.8 GB, 51 s | no growth, 0.1 s | the same |
| A list of 200M elements | 365 bytes | 3.9 GB | 0.71 GB | the same |
| 40,000 row groups, a footer of 87 MiB | 186 MB | 10 GB, no answer in 60 s | no growth | refused |
| 3,000 texts of 1 MiB | 261 KB | not run | no growth | published |
| 200,000 small files | | not run | 1.1 GB | published; admission took 6 s |

The new figures but the last are from one leader that met these files in turn, so "no growth" is from at most 0.71 GB. No worker
died, at 2g or at 400m.

## Options for samples

| Option | |
|---|---|
| Trust the sizes in the footer | They are sizes of encoded pages. 294 bytes hold 16,000 rows of one dictionary word of 1 MiB, and 307 bytes hold 2 GB as deltas. |
| Walk the pages, and compute a bound | Needs the longest word of each dictionary and the prefixes of each delta page: half a reader. Not built. |
| Cut long values short | The planner needs their real lengths |
| Sample on a worker | Moves the harm to a smaller process |
| **A memory limit for DuckDB, and a running sum of bytes** | Chosen |

I expected DuckDB's limit to miss strings and list vectors, and had designed the walk. Measuring first saved it: with a limit of
256 MB, all seven kinds of large value ended in DuckDB's own error, in a process of at most 0.38 GB. Only the footer escaped
the limit, at 1 GB for that one of 87 MiB, so footers are weighed before they are read.

A sample that fails is tried once more with no other beside it, so the plan does not depend on what else was admitted. If it fails
again it is empty, and the planner knows nothing of those rows. A column of NULLs in its place would be worse: every filter on it
would seem to pass no row, and a large table would be broadcast. The running sum costs about 20 ms at the main job's admission
(63 to 77 ms for its samples before, 65 to 115 after, on a loaded machine).

## The rest

- The survey reduces each footer to a few numbers at once, and all surveys together hold 64 MiB of footers. DuckDB is asked for
  types on a file with only the schema, and never on one nested deeply enough to overflow its stack.
- A bucket's listing is filtered page by page.
- Sixteen small gzip files of nothing but bad lines took the leader to 3.3 GB, since a survey described each of a million lines. It now
  stops after some thousands: 0.9 GB.
- A worker refuses a page that unpacks to over a third of its heap before it allocates, since a full heap fails other tasks too.

Left: a sample of an object on S3 copies its columns' chunks of one row group to the leader's temporary folder, however large.
