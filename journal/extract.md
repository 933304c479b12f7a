# Extracting PostgreSQL tables

**The problem.** In a trial of 0.15.0 as a data engineer would use it, reference tables lived in PostgreSQL and had to be exported by hand.
A retry exported them again, got other rows, and was refused as a changed input.

**Why it is no scan.** A snapshot dies with its transaction, so a task that is repeated would read other rows. And every node would need the password.
`extract` is a client command that makes plain files, which are pinned like any others.

## From COPY to Parquet

Only the last of these was built. The others lost on paper.

| Option | Verdict |
|---|---|
| DuckDB's `postgres` extension | It is downloaded at run time, which no other part of Reckon needs. |
| COPY as CSV into a file, then `read_csv` | It needs disk for all the text. A second parser would have to agree on empty lines, line ends inside quotes and long lines. |
| Binary COPY | Probably the fastest, but it needs a decoder of ours for each type, base-10000 numerics among them. |
| Text COPY into a table function of DuckDB | Each message is one row, and the format has one escape rule. DuckDB casts the texts, so a decimal never is a float. Chosen. |

Ten million rows of six columns took 45.6 s and 781 MB of resident memory, where psql's COPY to `/dev/null` took 7.0 s. That is one run, on a machine with a load of over 100 on 32 cores.
The client's one thread was busy for 44 of those seconds; it was not profiled. The sum of all rows' hashes equalled that of the original Parquet.
Reference tables are far smaller, so it stays. Try binary COPY first if events are ever extracted.

Traps that shaped the code:

- `TRUNCATE` and rewrites are not seen through MVCC, so the tables are locked before the snapshot is taken.
- PostgreSQL writes `0044-03-15 12:00:00 BC`, and DuckDB wants `(BC)` after the date.
- `char(n)` is compared without its padding there, and would be with it here, so joins would silently miss. The padding goes.
- An unbounded `numeric` is what every `sum` in a view gives. Taking its scale from the data would change the column's type from night to night. A view with a cast would round
  silently, and needs the right to create one. So `--type` declares it, and each value is checked.
- An error of PostgreSQL in the middle of a COPY must not look like the end of the rows. It is kept, and thrown before the file counts.

## Whole or absent

A marker alone does not stop a plain glob. So:

- **A table is one file.** A store shows an object whole or not at all, so no reader can get half a table.
- **A draft has no ending.** DuckDB's `**` enters hidden folders, so hiding is not enough. Files get their names just before the folder is renamed.
- **A folder is renamed,** which fails if another attempt came first. The loser reports the winner's extract.
- **A store cannot rename.** If attempts wrote to the final names, two at once would mix two snapshots. If the first claimed the place before uploading, its death would block the place,
  or need a lease. So all upload under hidden names, the conditional write of `_record.json` picks one, and anyone can finish the winner's copies. The record is never deleted, or a slow attempt could win again.

On a store, one table can still be visible before the next. Both are of the same snapshot, and the list comes last. Files over 5 GiB are downloaded and uploaded instead of copied; that path has not been run.
CSV deliveries use the same `Place`.
