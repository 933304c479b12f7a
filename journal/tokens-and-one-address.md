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
