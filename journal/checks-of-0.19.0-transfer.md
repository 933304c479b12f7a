# Checks of 0.19.0: deliveries and served tables

An independent tester (a model) tried these on real processes, once each, with a warehouse in a folder. The lake was a small REST catalog that follows pyiceberg's rules.

## What held

- **An upgrade from 0.18.0.** Its namespace had four nights and corrections, and gave pyiceberg the same rows under every tag afterwards. A filter on `run_key` worked without that column.
- **Its deliveries** to PostgreSQL and the lake were recognised and corrected. A third version without one of the tables left exactly its own rows, also after `--old-rows keep` and a retirement.
- **A kill during the copying.** All coordinators were killed while they copied six nights of 2,000,000 rows, and one night was retired after the restart. Counts and sums were right, and no draft was left.
- **A warehouse of 100 MiB.** The third night of 17 MiB was published, and its copy was refused. All readers of the namespace then got 503 until a night was retired, as the message advises.
- **An emptied staging table and a compacted lake.** A repeat added nothing, and the printed ways on worked.
- **Sixteen scripts of earlier Iceberg bugs.** One more, which needs 11 GB, was not run.

## What is open

- [Damage to a served copy is never noticed](bugs/damaged-served-copy.md). This is new with the copies.
- [A paused delivery](bugs/paused-delivery-holds-up-all-others.md), [a scan of the served catalog](bugs/scan-cannot-read-the-served-catalog.md) and [a repeat after the lake has tidied](bugs/repeat-fails-once-the-lake-has-tidied.md) were known, and now have their tests.
- Making one lost copy again drops all earlier snapshots and tags of its namespace, as the loss of a manifest does.

## Not tried

`extract`, copies on S3, and a `retire` in the midst of the copying. By the code, a warehouse that is moved keeps its old copies beside the new ones.
