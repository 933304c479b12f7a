# Roles and roots

In 0.2.0 all nodes shared one key, and a run could name any folder as its input. On a local cluster of 345c739,
`read_csv('node.key')` with the credentials as `--input` published the key as a table of four rows. The Raft port took
that key, so the token was worth the ledger. Either half would have stopped that case, but not a lost worker's disk or
another secret file, so both were built.

Times are from an AMD EPYC with 32 cores, about half of them busy with other work.

## Roles

| Option | For | Against |
|---|---|---|
| An authority for each role | TLS alone tells them apart | Two of everything to rotate, and a worker's port takes both anyway |
| **The role in the subject** | One `ca.pem`; any authority can issue it | A trust manager of our own, `RoleTrust` |
| A certificate for each host, with its name checked | A worker could not speak as another | 500 certificates to issue, and nodes that cannot move |

The Raft port and the API's client refuse a worker in the handshake, which also covers the admin services of Ratis. The
workers' port takes both roles, and checks each message against its sender's.

That was first taken to be enough, and was not. Plans travel down a tree of workers, and a plan names the warehouse,
which needs no root. A worker could have made its children read or write anywhere. Sending the plan from the leader to
each worker would undo the tree, so the leader signs it (`Seal`):

| Plan | Signing | Checking |
|---|---|---|
| The first in a process, 20 kB | 13 ms | 52 ms |
| 20 kB | 1 to 1.5 ms | 2 to 3 ms |
| 2 MB | 6 to 10 ms | 5 to 11 ms |

A worker passes the plan on before it checks it, so the cost is paid once and not at each level.

The authority's key used to be thrown away, which is why nothing could be issued later. It now stays in the cluster's
folder, and `issue` makes folders without it. That one folder still serves every role, for local clusters and trials.
keytool stayed, rather than adding Bouncy Castle to the release: with three keys instead of two, `reckon credentials`
takes 1.3 to 1.7 s, against 1.6 to 1.9 s before. An upgrade drops the old authority, since any holder of the token may
have read the old key.

## Roots

| Option | Outcome |
|---|---|
| Refuse an input that contains a node's folder | Breaks `--input .` beside a local cluster, and the home folder |
| Leave closed files out of a match | A night would be short without a word |
| **Refuse a match that is closed** | Checked after the listing and before the first byte, since a CSV error quotes the file |

A node knows its own folders, but a worker's scratch can lie under a coordinator's root. So state is also known by its
lock or label, and a secret by its name beside a `ca.pem`. A marker file of our own would be lost by `cp dir/*`.

Checking 15,449 files of one folder takes 120 to 175 ms. On the workers' disks, each machine checks only its own. A
task checks its files again, in 0.1 ms for one, since its machine has its own roots and links. Without a root a node reads
nothing: a default of everything would have left the hole open on every upgraded cluster.

## Kept answers

A POST's answer was kept for 5 s for any equal request, so a repeat after a correction could get the old result. A
ticket in the 202 was the plan. The client chooses it instead, so that a lost 202 loses no work and the server needs no
second key. Polls without one still share work under way; otherwise a program of 0.2.0 would start a submission at each
poll, and never see one end. `AdmissionTest` turned out to rely on the stale answer, to learn of a cancellation.

## Answers without a majority

Routes chose for themselves whether to confirm, and two did not, since "what becomes of one id is final". With two of
three coordinators killed, the leader answered 200 by id and for the detail, and 404 for an unknown key's detail. Now
one wrapper confirms every read of runs after the answer is made, which also covers a wait of an hour. It costs a waiting
client one no-op in the log for each poll, two a second.

## Ratis

- `leaderStepDownWaitTime` is both how long a former leader holds back and the pause that deposes one. The server reads
  the second meaning before its group reads the first, so the value is changed in between, without reflection.
- `WARN_AND_RETURN` reads a damaged segment up to the damage, and then the start fails at the gap. Setting the whole log
  aside would make an empty disk of an old one. `DamagedLog` drops only the segments
  from the damage on, under the library's lock. Its first test found no closed segment: an orderly stop purges them.

The tests of these two, of the majority and of the replaced scheduler were each run without their fix, and failed.

## Not done

- Workers are trusted with the rows that they compute, and can speak as each other. The shape that travels with a plan is
  not signed; a false one can misdirect a run's blocks.
- A link that is swapped between a task's check and its read is not seen. That takes write access to the input.
- Nodes read `ca.pem` only when they start, and there is no list of revoked certificates.
- `deploy/night.sh` gives every host the cluster's whole folder.

## The finer rules in 0.17.0

A node reads input only under its `--input-root`s: folders or `s3://` prefixes, repeatable. Links in the input's own path are followed, and one below it must stay inside the input. Without
one it reads none. Coordinators need the root too, except for `--input-on-workers`: the leader lists the files, and reads Iceberg's metadata and Databricks' marks. Even under a root, a path is refused
if it matches a node's credentials or state, or the warehouse's staging or stored work. Its credentials include `$HOME/.aws`, and the files of keys and tokens that its AWS variables and profiles
name when it starts.

The host in `--listen` and `--members` is both where a node listens and how the others reach it. If a machine maps that
name to loopback, as Debian does with 127.0.1.1, the node listens on all of its addresses. A worker keeps two
connections for each other worker, or about 4 √N in all in a grid. It may open more after a fault, so its
limit of open files must be well above twice the number of workers.
