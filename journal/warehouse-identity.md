# The warehouse's identity, and the fence

In 0.2.0 a warehouse was any place that the address led to, and a commit took the workers' word for their files. Tried
as an operator would, that gave three wrong results without a crash. A worker on another store made a "published" run
that was only a manifest. A worker without the shared folder made a run that was committed for ever, with all later ones
behind it. And new coordinators, recovered beside an old cluster that still lived, issued invoices 3 and 4 a second time.

## The fence

| Option | Verdict |
|---|---|
| An epoch file, read before each publication | The old leader can be paused between its read and its rename. A second read afterwards comes too late, since readers have seen the run. |
| A lease that recovery waits out | The same pause, only longer. |
| Drafts in a folder of their epoch, which recovery renames away | Exact in a folder. S3 has no rename, and no write that depends on another object. |
| An intent, then the epoch check, and recovery finishes the intents that it finds | An intent written just after one recovery would be finished by the next, with numbers that are used by then. It needs a second record of which intents count. |
| A numbered logbook whose entries can each be written once | Chosen. The check and the decision are one write: a hard link in a folder, `If-None-Match` on S3. It needs no deletion. |

The first four were rejected by reasoning, and not built. An entry holds the whole manifest, and whoever appends first
finishes the entry before it. So recovery makes a paused leader's last run visible itself and learns its numbers, and the
leader that wakes can only repeat that. `WarehouseContract` holds both orders and the race, on both kinds of warehouse.

The logbook then did three more jobs. Each entry has the ends of all series, so `series start` is just an entry without a
run. Recovery reads every entry, so a night whose folder was deleted by hand keeps its key and shows as missing. And the
ledger notes its latest entry with `MarkPublished`, which costs no round, so an older copy of the warehouse is one that
lacks that entry. Comparing runs could not tell a restored backup from one deleted night, which should not stop billing.

In a folder the logbook is inside the warehouse, in `.reckon/`, since it must be in every backup and gone from every empty
mount point. No key's folder can start with a dot. On S3 it is under `PREFIX.data/`, so a listing of `PREFIX/` still shows
only manifests.

## Confirming the files

One MinIO on loopback, objects of 100 bytes in eight tables, on a 32-core machine at a load of 11 to 29. Medians of seven,
in ms. The delay is added to each request by a proxy, which also opens a connection for each.

| | 100 files | with 20 ms delay | 5,000 files | with 20 ms delay |
|---|---|---|---|---|
| A HEAD for each, 16 at once | 116 | 176 | 552 | not run; 313 rounds |
| One listing, page after page | 31 | 33 | 203 | 322 |
| Pages of 400 known names, all at once (chosen) | 19 | 34 | 162 | 164 |
| Whether the logbook still ends at our entry | 6 | 51 | 4 | 50 |
| The manifest alone, as in 0.2.0 | 13 | 60 | 16 | 58 |
| The entry and the manifest | 30 | 144 | 32 | 144 |
| In a folder: confirming | 1 | | 6 | |
| In a folder: publishing alone, and with the entry | 10, 18 | | 101, 122 | |

So 5,000 files on S3 cost about 0.2 s more on a near store and 0.3 s on a far one, and in a folder 0.03 s. The first two
rows are one call of `S3Store` each, and were timed without being built into the warehouse. We had expected the parallel
pages to win by more on a near store; one MinIO takes most of that time however it is asked. Confirming each file as its
task ends would take this off the critical path, but would miss what is lost during the run, which is the case of a lost
staging folder. A run that is not published within a second of its confirmation is confirmed again. Our first version
remembered that second by run id. After a remake the ledger still names the lost files for a moment, so the new files
could vouch for them. No test had met that moment; we found it by reading, and now compare the lists.

## Workers

The leader could ask each worker before it invites it, but that adds a request to the store to every failover. So the
invitation carries the logbook's latest entry, and the worker decides. One that has seen this warehouse accepts at once
and looks again meanwhile, as it does when a run begins. It looks for that entry and not for the identity, since a mirror
has the identity too. A store that does not answer keeps no worker out that was in, or each outage would also cost the
workers' output.

0.2.0 compared the device numbers of the warehouse and its staging. A bind mount has the same number, and yet no link or
rename crosses it. The check now makes that link, on the leader and on every worker, which also finds a worker that has
the warehouse mounted and not its staging.

## A committed run without files

Letting later runs pass it would show a gap, and would break the order that readers of `published/` rely on. Failing it
would free numbers that clients have seen. So the ledger keeps the plan until the run is visible, and the run is executed
again from the series at which it began; only the file list changes, and only if it draws the same numbers from the same
rows. That needs no operator. `void` is for the rest, such as input that is gone. It goes through the logbook first, so a
takeover or a rebuilt ledger can never finish a run that an operator gave up.

One case is left. On S3, a leader that is paused after its entry, while the run's files are lost and the run is made again
or void, can still write its manifest on waking. No number is used twice, but the manifest can name files that are gone.
`output` and `published/` then refuse that run by name.

## The S3 client

- Object Lock wants a checksum on every write. Over 128 MiB, CRC32 took 6 ms and MD5 201 ms, so single writes send CRC32 in
  a plain header. Parts send MD5, since any other checksum has to be announced when the upload begins.
- The SDK's default chain of credentials cannot leave out the instance metadata for one client, and has no anonymous end.
  We chain the same providers ourselves. A chain remembers which provider answered, so a node whose provider was down at
  its first request would stay anonymous; a refusal now starts the search again, as does an expired token.
- After `NoSuchUpload` the object's size would not tell this upload from an older one under the same key, so each upload
  marks its object.

## The logbook and its checks, as of 0.11.0

`WAREHOUSE/.reckon/`, or on S3 `PREFIX.data/.reckon/`, holds the warehouse's identity, the records of retired, void and failed runs,
and a logbook with an entry for each takeover, commit, `void`, move of a series and amendment to an index. Each entry can be written once. A run becomes visible only after the
entry of its commit. A second entry then moves its series, and only after that are its numbers shown. Never change this folder. A ledger that `init` has made takes an empty warehouse over.

The leader checks the identity and the last entry every second, and spends a hundredth of its time on looking for missing files and for runs that it does not know.
Up to 64 runs it also looks for those before each admission and commit. With seven years of nights, such a finding can take ten minutes or more.

## Identity and epoch in 0.17.0

`WAREHOUSE/.reckon/`, or on S3 `PREFIX.data/.reckon/`, holds the warehouse's identity, the records of retired, void and failed runs,
and a *logbook* of commits and other decisions, from which a lost ledger is rebuilt. Never change this folder. A new ledger takes an empty warehouse over,
and each recovery starts a new *epoch* in it.

An unmounted warehouse must not pass for an empty one. So a coordinator from `init` does not start if the warehouse's folder is missing, unless its parent
is a mount point or holds the coordinator's own folder, and has no `WAREHOUSE.staging`. Coordinators also note the address in a file `warehouse-*` of their credentials, if they may write there.
A later ledger with those credentials takes an empty warehouse at that address only by `reckon coordinator recover --accept-loss`.
Nor does any new ledger start at 1 in a place that already has a table or a record of a run, as it has during a restore.

The leader checks the identity and the logbook every second. It also looks for missing files and unknown runs, which can take ten minutes or more
with seven years of nights.

| What a node finds | What happens | Way on |
|---|---|---|
| A worker does not see the ledger's latest entry, or cannot write | It gets no work, and status says why | Mend its mount or endpoint. It joins by itself. |
| The leader finds no warehouse, another, or an older copy | It hands over, and nothing is admitted or committed | Mount or restore it. If it is lost for good, `reckon coordinator recover --accept-loss`; the series go on from the ledger's, and the logbook gets the keys of the lost runs. Build their claims again, oldest first, with `reckon index adopt FILE --run KEY --input DIR`. |
| The warehouse has runs, numbers or failures that the ledger lacks, or is another ledger's | Nothing is admitted or committed. Unless it is only a stray run, nothing is told of runs and series. | `reckon coordinator recover`. Move a run away if it was copied there by mistake. |
| The manifest of a known run is gone or damaged, or one of its files is gone | The run is `missing`, and readers that need it fail | Restore it, or `reckon retire K --forget` |
| The manifest of an unknown run is damaged | Nothing is admitted or committed | Restore it and recover, or move it away |
| `identity.json` is damaged | Nothing is admitted or committed | Restore it, or delete it and run `reckon coordinator recover --accept-loss` |
| An entry that the ledger needs from the logbook is damaged or missing | Nothing is admitted or committed | Restore it, or `reckon coordinator recover --accept-loss` |
| A recovery has started a later epoch | This ledger publishes nothing more | Stop its cluster |
