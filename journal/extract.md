# Extracting PostgreSQL tables

**The problem.** In a trial of 0.15.0 as a data engineer would use it, reference tables lived in PostgreSQL and had to be exported by hand.
A retry exported them again, got other rows, and was refused as a changed input.

**Why it is no scan.** A snapshot dies with its transaction, so a task that is repeated would read other rows. And every node would need the password.
`extract` is a client command that makes plain files, which are pinned like any others.

## From COPY to Parquet

| Option | Verdict |
|---|---|
| DuckDB's `postgres` extension | Not built. It is downloaded at run time, which no other part of Reckon needs. |
| COPY as CSV into a file, then `read_csv` | Not built. It needs disk for all the text. A second parser would have to agree on empty lines, line ends inside quotes and long lines. |
| Text COPY into a table function of DuckDB, which casts the texts | Built first, and last in commit `2ebc3f03`. Each value became a Java string, and the client's JVM had no optimising compiler. |
| Binary COPY into vectors, and Reckon's own Parquet writer | Chosen. We had feared a decoder for each type, but only `numeric` takes more than a line or two. Any type that is wanted as text is spelt by the server. |

A table of 10.1 million rows and six columns, in PostgreSQL on loopback, with psql and `extract` in turn. The machine had a load of about 85 on 32 cores.

| | Seconds | Processor seconds of the client | Resident memory |
|---|---|---|---|
| psql's `\copy` to `/dev/null` | 11.9, 12.0, 9.0 | 2.1 to 2.3 | 10 MB |
| Text COPY, one run | 46.1 | 40.3 | 698 MB |
| Binary COPY | 14.9, 15.1, 10.1 | 12.0, 11.8, 10.9 | 758 MB |

The sum of all rows' hashes equalled that of the original Parquet. The binary format and the optimising compiler came together, so what each gains alone is not known.
A table with a `uuid` or a `time` is written by DuckDB from the same vectors, and was not timed.

Traps that shaped the code:

- `TRUNCATE` and rewrites are not seen through MVCC, so the tables are locked before the snapshot is taken.
- PostgreSQL counts from 2000, so its last thirty years overflow a timestamp from 1970, and are refused. Its `-infinity` is one less than DuckDB's.
- A cast to text is not what psql shows: it adds `/32` to an address, and spells `t` as `true`. `concat` uses the type's own output.
- `char(n)` is compared without its padding there, and would be with it here, so joins would silently miss. The padding goes.
- An unbounded `numeric` is what every `sum` in a view gives. Taking its scale from the data would change the column's type from night to night. A view with a cast would round
  silently, and needs the right to create one. So `--type` declares it, and each value is checked.
- An error of PostgreSQL in the middle of a COPY must not look like the end of the rows. It fails the writer, so the file never counts.

## One true state

A snapshot covers rows, and not the catalog by which a statement finds them. Locking more does not close that: a materialized view cannot be locked before the snapshot, a function's tables are not known until it runs,
and the lock that stops `ATTACH PARTITION` needs the right to write and stops vacuums. So `Snapshot` checks afterwards. Whatever was read is in the session's `pg_locks`, as long as no parallel worker read it.
For each, it compares the name and the file in the snapshot's `pg_class` with the newest ones, while the locks are still held. After the commit, a `TRUNCATE` that had been waiting would look like a change.
No function shows the newest inheritance, so that alone is compared in a second transaction. A partition that is attached after its table was copied is not read, and causes no restart.
The definitions of functions are not compared, and a foreign table has its own server's snapshot.

## The settings that psql would have

The first guess was that deleting Reckon's `SET TimeZone` would do. But the JDBC driver sends the JVM's zone and `DateStyle=ISO` in its first message, and has no switch against that. They overrule all other sources.

| Option | Verdict |
|---|---|
| `RESET` | It returns to the driver's values. |
| Read `pg_db_role_setting`, and set them again | Right for a role's or a database's settings. The server's own, which is the usual place, is hidden from all but a superuser. |
| Take `log_timezone` for the server's | A guess. The two are set apart. |
| Take both out of that message | Chosen. `Greeting` does it, and hides the server's date style from the driver, which would hang up on `German`. |

That takes a wrapper around the driver's sockets, and a second one around its TLS, whose checks stay the driver's. `OrdinaryClientTest` fails if a new driver writes its greeting in another way.
`extra_float_digits` is still raised where a column is declared as text, or an array of floats could lose digits.

## Whole or absent

A marker alone does not stop a plain glob. So:

- **A table is one file.** A store shows an object whole or not at all, so no reader can get half a table.
- **A draft has no ending.** DuckDB's `**` enters hidden folders, so hiding is not enough. Files get their names just before the folder is renamed.
- **A folder is renamed,** which fails if another attempt came first. The loser reports the winner's extract.
- **A store cannot rename.** If attempts wrote to the final names, two at once would mix two snapshots. If the first claimed the place before uploading, its death would block the place,
  or need a lease. So all upload under hidden names, the conditional write of `_record.json` picks one, and anyone can finish the winner's copies. The record is never deleted, or a slow attempt could win again.

On a store, one table can still be visible before the next. Both are of the same snapshot, and the list comes last. Files over 5 GiB are downloaded and uploaded instead of copied; that path has not been run.
CSV deliveries use the same `Place`.
