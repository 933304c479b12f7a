# Publication

A reader must see all of a run or none of it, whichever leader dies or wakes at whichever step. One log entry decides the
run and names its files. What remains is to make them visible in a way that anyone can repeat.

## In a folder

| Option | Verdict |
|---|---|
| Rename the run's staging folder into place | Losing attempts and paused workers write there too. |
| Move the named files into a shared draft | Two leaders would take files from each other, and one could rename half a draft. |
| Link them into a private draft, sync, rename | Chosen. The sources stay, and the rename fails once the place is taken. |

The first two were rejected by reasoning, and not built. On ext4 on a busy machine, with files of 100 bytes:

| Files | Staging, one after another | Publishing |
|---|---|---|
| 100 | 150 ms | 41 ms (560 ms as the first call of a JVM) |
| 1,000 | 1.4 s | 52 ms |
| 20,000 | 22 s | 585 ms |

Staging syncs the file and three folders, about 1.1 ms a file, but on the workers and in parallel. The tests fail each step
in turn, once and for good, and let a second leader publish and collect while the first is paused at each step.

The draft lies in staging, so whoever empties that folder can take a file from it just before the rename, and a run was once published
without one. The publisher now lists the draft before the rename and the run after it, once for each table, and takes back a run that is not whole.
A draft inside the warehouse would be out of reach, but a reader's `**` would find it.

The receipt is a file inside the run's folder, so the same rename makes both visible. We first meant to detect a ledger
that is behind its warehouse by comparing log indexes. A ledger that was rolled back soon passes the lost index again, so
the check is that it knows every receipt's run id. Each receipt has the ends of all series, so that removing old runs forgets
none.

"Delete the staging of every run that is not active" would let a deposed leader delete the files of its successor's runs.
Run ids therefore carry the ledger's id and the admission's index, and a view calls a run failed only if it has applied that
index.

A committed run cannot fail, and later runs wait behind it, so whatever could keep it from its place must be found
before admission or be impossible. The first version missed two cases: a table named `_run.json`, whose folder took the
manifest's name, and a place that held the run of another key, as after a `mv`. The first is now escaped, and the second
refused.

## On S3

There is no rename, so files stay where attempts put them and one conditional write adds the manifest. Since the staged
files are the published data, collection deletes a whole run only if the ledger calls it failed and no manifest names it.

We repeat requests ourselves. The SDK's retries stay with one gateway, and end when the headers arrive, so they miss a body
that breaks off. Spoiling each request in turn through a proxy found a fault in our first version: a 404 whose body was cut
has no error code, and was taken for a refusal. It is now repeated. With the JDK's HTTP client the SDK is 31 jars and 8.7 MB,
and a warehouse in a folder loads none of its classes.

## Which store keeps what it acknowledges

We traced the system calls of uploads of 3 MB on one machine.

| Store and setting | Before it acknowledges |
|---|---|
| MinIO 2025-01-20, four drives, default | Syncs the data and the metadata file, then renames them. No sync follows. |
| The same with `MINIO_DRIVE_SYNC=on` | The same. We had expected this to be the setting. |
| The same with `MINIO_FS_OSYNC=on` | Also calls `sync()` after the rename, once for each drive. |
| SeaweedFS 4.18, `fs.configure -fsync`, through the filer | Syncs the volume's data file. |
| The same through its S3 gateway | No sync at all in five uploads. |

SeaweedFS's source agrees: the gateway's upload does not pass the flag on, and neither does a volume server to its
replicas. So the manual recommends MinIO with `MINIO_FS_OSYNC=on`. The cost of those calls of `sync()` was not measured, and
neither store was put through a real power loss here.

## Faults during a publication, as of 0.11.0

Before a commit the leader confirms that every file is there with its size. If one is not, the run starts again, and after
three executions it fails by name.

A leader hands over when the warehouse has failed, refused it or answered nothing for 15 s, and another coordinator can use it.
Through an outage that all share, it stays and its runs wait. A submission waits until its deadline while the store throttles or hangs. It is
refused once the warehouse has failed in another way for 25 s. 
Any later leader finishes a publication, and a paused leader that wakes can only repeat what it had begun. Files are deleted only for runs
that the ledger knows to be failed or published, and in a folder's staging for those that a lost ledger left open. On S3 every try at an upload has a name of its own, so one that lands late changes
no published file.

## Runs and their publication in 0.17.0

A run is *admitted* once its input is pinned and its plan is in the ledger. It is *committed* once the ledger has reserved its numbers and named
its files, and *published* once those are visible. A run that was shown as committed never fails, but an operator can make
it `void`. Status calls a published run `missing` while the warehouse lacks it.

A commit is told only once the warehouse has recorded it. Until then the run is shown as `running`, and waits for `the warehouse to record its commit`.
A failure is told in the same way, and `run` exits with 3 while it lacks its record. Only a failure at the deadline needs none, unless the leader has changed during the run.
`cancel`, `token revoke`, `series start` and `series advance` act at once, but are confirmed only when the warehouse has their record. While it takes no writes, they exit with 3.
So does a change to an index whose entry in the logbook may still land.

A deadline is the last moment at which the leader may propose the run's commit, which it does only once a majority has answered in time.
A proposal cannot be recalled. So if the majority is lost just then, the commit counts when it is back.

A run waits until the runs that go before it are visible, failed or void. If `published/` has changed by then, it is planned
again over its pinned input. A reader of a table or a column that an open run is the first to publish has no plan until its turn. It waits for all earlier runs, but for
lower ones only if they write what it reads or declare a new index, and these get its priority meanwhile. Later runs that are not higher wait until it is planned.
Its input is listed at admission all the same, and until its turn a repeat joins it only if none of those files has come, changed or gone.

Commands that arrive during one consensus round share the next. They are judged in order, each on what the one before has left, and one that is refused does not affect the others.
The leader plans four runs at a time, or up to eight if it has the cores.

A key has at most 1,000 bytes, and a run fails beyond about five million output files (128 MiB in the ledger).

### Claims

The ledger judges a run's claims at admission, at its turn and at its commit. If the pipeline computes a series' name from its rows, only the
commit knows which runs share that series, so such a run can be refused after its work is done.

If claims are adopted while a run is running, it starts again with them. `index forget` is refused while a run uses the index.

The warehouse records every claim, adoption and forgetting too, so a ledger that is recovered from it has them all. If both go back in time, later claims are lost,
like later numbers.

### Publication

| | In a folder | On S3 |
|---|---|---|
| Attempts write to | `WAREHOUSE.staging/RUN_ID/` | `PREFIX.data/RUN_ID/TABLE/` |
| The run becomes visible by | one rename of a synced folder of hard links, from `WAREHOUSE.drafts/` | one conditional write of a manifest |
| Readers use | `WAREHOUSE/KEY/TABLE/*.parquet` | the files that `PREFIX/KEY/_run.json` names, and no listing |
| A void run leaves | a small file in place of `WAREHOUSE/KEY` | a marker in place of its manifest, as a retired run does |
| After publication | the run's staging is deleted | files that the manifest does not name are deleted |

On S3 a marker is a `_run.json` with `"files": []`, whose `receipt.retention` is
`RETIRED` or `VOID`. A published run has a file for each table, so programs that read manifests should pass over those without files.
While a run is made again, a marker with an empty run id holds its place against an earlier leader's late write.

Before a commit the leader confirms that every file is there with its size. If one is not, the run starts again, and fails the third time.
Any later leader finishes a publication.

A leader hands over when it has been unable to use the warehouse for 15 s, and another coordinator can. Through an outage that all share, runs wait.
A submission waits until its deadline while the store is away or not mounted. Without a deadline it waits while the store throttles or hangs, or a warehouse on S3 is down, and is refused once the warehouse has failed in another way for 25 s.

The folders for staging and drafts must be on the warehouse's mount, so a warehouse that is itself a mount point is refused. An S3
warehouse needs a prefix, such as `s3://bucket/warehouse`. In keys and table names, a leading dot and every byte other than
ASCII letters, digits, `-`, `_` and `.` is written as `%XX`. A name of more than 200 characters ends in a hash. A key
whose place holds anything but its own run is refused.

A warehouse can be moved or copied to another folder, bucket or prefix. On S3 the leader then rewrites the addresses in its manifests.

Each run's `_run.json` holds the format, the ledger's id, the number of the decision (`logIndex`), the run id, key and digest, the numbers drawn,
where every series stood afterwards, the run's figures, and each file's size, version, checksums, columns and their bounds.

Remove old runs with `retire`. It works on a full disk. If a backup brings a retired or
void run back, the leader deletes it again.

### The store

A store must honour `If-None-Match` on writes, which the S3 interface of Google Cloud Storage does not. Every new leader, every worker as it starts and
`coordinator recover` write a probe twice. If the store takes the second write, workers stay out, and runs and recoveries are refused with that cause.

A store should honour `If-Match` on writes too, which is probed when a committed run has lost staged files and is made again. If it does not, no number repeats. But a delayed write
may then show that run's manifest with the lost files until they are made again, or bring back the manifest of a retired or void run until the next collection.

Set them for coordinators and workers. A request that fails is tried up to 12 times over about 20 s, and one that is late is sent through another gateway as well.
An upload gets 10 s and a further second for each 2 MB. Files over 128 MiB go in parts; let the bucket expire unfinished uploads, which a
killed worker can leave. Nodes need to list, read and write. Object Lock works. Without permission to delete, the files of
failed attempts stay and `retire` cannot finish.

A node spreads its connections over all addresses of an endpoint's name, and leaves one that fails for 30 s. Behind a proxy, the proxy chooses.
When the store answers 503 or 429, the node has fewer reads under way below the throttled prefix, until about one in nine is refused.

| Store | Settings |
|---|---|
| MinIO (2025-01-20) | Distributed over at least four machines, with parity of at least one machine's drives, and `MINIO_FS_OSYNC=on`. Without that setting MinIO syncs an object's data but not the rename that makes it exist. With it, each drive calls `sync()` after the rename, so give the store machines of its own. While a machine hangs without closing its connections, MinIO takes no large object in that machine's erasure set, and for the first 10 to 30 s no small one. Runs wait for that, so stop such a machine. |
| Directory buckets (S3 Express) | Input is listed from the last slash of its path. This is tested only against a mock, without the bucket's own sign-in. A warehouse there is refused. |
| SeaweedFS 4.18 | Not safe against power loss. Its S3 gateway acknowledges uploads without a sync, even under `fs.configure -fsync`, and replicas are never asked to sync. |

```sh
MINIO_FS_OSYNC=on MINIO_STORAGE_CLASS_STANDARD=EC:2 MINIO_UPDATE=off \
    minio server 'http://store{1...8}:9000/data'
```
