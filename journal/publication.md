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
