# Answers that outlast a leader, and outcomes that outlast the ledger

Testers showed two kinds of forgetting. A ticket lived for 30 s at one leader, so a repeat acted anew. And a cancellation, a revocation or
a commit lived only in the ledger, so a restore of its disks undid what a client had been told.

## Answers

A field for a ticket in each command would be exact, but adoptions and namespaces are not single commands. So one wrapper, `RecordedAnswers`,
records a successful answer under its ticket. A leader can die before that record. That is harmless where doing the work twice is,
and the two requests where it is not record their target first: `cancel` in its own entry, and `forget` in one before it.
The cost is two log entries for each such request, and none for a night.

## Outcomes

`cancel` and `token revoke` act at once, and answer 503 until the warehouse has their record. So they end with exit code 3 through an outage.

A commit without its entry needed some answer in `status`. A 503 would end `run` in every outage of the store, where it now waits. A new state would end
the loop of programs that follow the manual of 0.9.0. So it stays `running`, and `waiting_for` says why. A later leader that cannot read the logbook
must not take `committed` back, so the first answer that tells it costs one log entry.

A failure is still told at once. A run that fails because the warehouse takes no writes could otherwise never say so. That stayed a known issue until [0.13.0](bugs/failure-told-before-its-record.md), as did [`init` on an unmounted warehouse](bugs/init-on-an-unmounted-warehouse.md).

## Not changed

A flag that founds a warehouse was weighed against `init` on an unmounted one. It would stand beside `init` in the same installation script, and
break every such script. `init` is that flag already. The fault was that the manual advised it after a loss, which it no longer does.

A repeated key could answer "cannot be compared" where ETags are opaque and unread bytes may have changed. That would refuse every equal upload to an
encrypted bucket, which 0.9.0 promises to accept, while the old result has exactly the rows that the new file would give. Both stay known issues.
