# A query is a trial, and its client puts the rows in order

## The problem

A bare `SELECT` is a check, so a tester (a model) who wanted to see a total got a failed run and two rows. Wrapped in `CREATE TABLE` with `--dry-run`, it printed an address that an analyst may not read.

## The design

`Query.asPipeline` makes the SELECT a temporary table, and writes one table from it: `row_number() OVER ()`, the types, and each value cast to text. That runs as a trial, so it gets planning, faults, priorities, projects and expiry without a line of its own.

- **The place** is needed because a table's files have no order.
- **Texts** are needed because Parquet changes some types, and because the cast must be made in the query's time zone. JSON prints a number's text as it is, so no amount passes through a double.
- **The leader only passes bytes on,** 4 MiB at a time. The client checks each file's CRC-32C, and reads pages of about 32 MB by their places.

| Option | Why not |
|---|---|
| The leader gives pages of rows as JSON | It is nicer for HTTP clients. But on S3 the leader would copy or decode files for each page, beside a night's scheduling. |
| The client reads the staging itself | An analyst has a token, and no key to the bucket. |
| Workers stream rows to the client | A task that is redone would repeat rows, and workers have no port for clients. |
| One `ORDER BY` in the client's DuckDB | Its spills are encrypted for their checksums, at a minute a gigabyte. |

None of these was built.

## Measured

Three million rows of two columns in the order of a hash, as CSV, from two workers of two slots on four busy cores: 10.8 s, one run, without the launcher's cache. The file was equal to DuckDB 1.5.1's, byte for byte. Nearly 8 s of processor time were the client's, which compiles with C1 only.

With the client's heap held to 96 MB, its peak resident memory was 225 MB for a million rows (38 MB of CSV), and 266 MB for eight million (311 MB). Those took 8 and 48 s of its processor time, one run each, at a load of 150.
So memory is bounded, but a large export is slow, at about 6 µs a row. `deliver` is the tool for that.
