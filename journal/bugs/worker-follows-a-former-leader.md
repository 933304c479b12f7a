# A worker followed the leader of a ledger that had been replaced

- **Found by:** the record does not say. It was a known issue of 0.13.0.
- **How it showed.** After a forced recovery, the former leader still ran. It invited the addresses in its runs' rosters, and workers of the new cluster followed its higher term.
- **Cause.** A worker took an invitation from anyone with a coordinator's certificate, and terms start again in a recovered ledger.
- **Fix.** It takes one only from a coordinator that it was given, that has answered it, or that one of those has named. A coordinator answers each probe before it invites, so a
  rightful leader under another name loses no time. The check comes before the worker's gate, which a former leader's mark could otherwise shut.
- **Test.** `InvitationTest`. No test has two real clusters side by side.
- **Rejected.** An id of the ledger in each invitation: a worker that starts anew cannot know which id is the right one, but it does know its `--coordinators`.

A worker whose `--coordinators` still name the former leader follows it, as it was told to.
