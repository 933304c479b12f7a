# Named tokens, one address, and the record of a run

## The problem

One token could do everything, so whoever read invoices could retire them. Nobody could say later who had run which SQL. And a scheduler that knew one
address got 401 on two of three calls: a follower redirected it, and most HTTP clients drop `Authorization` when the host changes.

## One address

| Option | Verdict |
|---|---|
| Redirect, and document `--location-trusted` | What 0.9.0 did. Python's `requests` and Java's client drop the token. |
| A follower relays with the cluster's token, as the Iceberg catalog did | With roles, the follower would have to judge every field itself, or lend an operator's rights to a reader. |
| **A follower relays with the caller's own token** | The leader judges everything, and the catalog's own relay is deleted. |

Reckon's client still asks for redirects, with a header. It knows all addresses, and gives up on a paused leader after 1.2 s, which a relay would hide from it.
A relayed request carries that header too, so it never makes a second hop. A relay waits while its target counts as the leader, and has no time limit of its own, since `?wait=3600` is a sound request.

## Revoking at once

A follower's copy of the ledger can be any age, and a leader that is cut off does not know it. So a named token is looked up at the leader behind an entry
of the log, and a follower asks the leader before it reads a body. That costs one round for each request with a named token. The cluster's own token costs nothing,
and so does a stranger's, which the leader refuses from its own state. A cache of a second would save the rounds, but "at once" would then be false.

A read that waits is checked again before it is answered. Without that, a reader who had asked with `?wait=3600` learnt of a run that ended after its revocation.

A forced recovery starts from a disk that may have missed a revocation. We considered writing revocations to the warehouse's logbook. That would make revoking depend on the
store, at the moment when someone most wants it to be quick. Instead a recovery revokes all named tokens. They are cheap to make again, and the operator is there anyway.

The client draws the secret and sends only its hash. Otherwise a creation whose answer was lost in a failover could be neither repeated nor shown again. Over plain HTTP the
leader draws it, and that request cannot be repeated.

Routes are closed by default: a new POST needs an operator until someone opens it. Four fields of a submission need an operator too, because each can bill twice, drop a bill or leave a gap.
A trial may use them, since it changes nothing. A high priority does not need one, as the nightly scheduler is exactly who should have it.

## The record

The ledger keeps every run for good, so SQL does not belong there. It goes into a record of the warehouse that is named by its hash, and the run's profile holds that name.
The profile is in the manifest and in the record of a retirement, so `recover` finds it again. We did not name the record by the run's id: an execution that wrote it and then
failed to commit could have had other row counts. It is written beside the record of the input, so the commit waits for no further request unless the run has no input.

A night that reads its own earlier tables would add all earlier keys to the ledger, every night. So only its record names them, and only those whose files it pinned.
A failed run has no record, though its error names lines of its SQL. The leader keeps the last 20 such plans in memory. Writing them out would make a failure wait for the store, which is often its cause.

## The finer rules in 0.17.0

An operator's `cancel` ends all that a key has open. A submitter's ends only its own run and submissions, so another's submission that waits for room can still start the key.

The ledger keeps only a hash of each secret. A revocation holds from the next request on, the token's runs go on, and its name is never used again.
The warehouse records each revocation, so a restore of the coordinators' disks does not undo it.
A `coordinator recover` that finds the ledger behind its warehouse, or founds it anew, revokes every named token, since the ledger may have lost a revocation. Roles guard Reckon's API, and not the warehouse's files.

A POST takes its options only as JSON, and waits for its answer. To poll instead, add `?wait=SECONDS&ticket=ID` with a random ID, and repeat that request while
it answers 202. The answer is kept for that ticket alone, for 30 s. Without a ticket, a poll joins equal work that is under
way, and starts it again if it has ended. A cancellation answers when it is done.

The ledger knows the last 1,024 submissions by ticket and body, and as many from the tokens of each project. So a repeat gets its own run from any leader, even if that has
failed or was cancelled. Use a new ticket to start the key again. A request without one could be the next poll of a cancelled submission,
so under a cancelled key it gets 422.

The ledger also knows the tickets of the last few hundred requests that cancel a run, or change a series, an index or a namespace. A repeat gets the first answer,
and leaves later runs alone. So give a ticket to every request that you may repeat.

### The record of a run

`reckon show KEY` prints the run's SQL, variables, submitter and release, each input file with its size and version, the earlier runs that it read, each table's rows, and its numbers.
The record is written to the warehouse before the commit, so it outlives `retire` and `recover`. A trial's expires with it, and a leader remembers those of its
last 20 failed runs. For other runs, and those of earlier releases, `show` lists what was not recorded.

The run's timeline and `explain --analyze` are written to the warehouse once it has ended, also if it has failed. They outlive `retire`, `recover` and any number of later runs.
They are of its last execution, and are lost if the leader or the store fails just then. A trial's are only in the memory of its leader, among the last 20.
