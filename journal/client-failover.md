# How a client follows the leader

## The problem

A paused leader keeps its sockets open, so a client cannot tell it from one that is busy planning. A time-out long enough
for planning 15,000 files would spend the whole 3 s that a fault may cost.

## Options

None of the losers was built; they lost on reasoning.

| Option | Why not, or why |
|---|---|
| One long request with a long time-out | A paused leader costs that time-out |
| Followers forward to the leader | Easiest for curl, but the follower then hangs on the paused leader in the client's place |
| Ask all coordinators at once | Three times the requests, and each answer must still be judged |
| **Every request answers within half a second, if only with "not yet"** | Chosen |

A POST carries `?wait=0.5`. The work goes on when the request ends, and an equal request joins it. Silence for 1.2 s then
means trouble, and the client tries the next coordinator. A false alarm costs one repeated request, and the time-out grows
by half each time, so a loaded machine still gets through. Callers that do not care leave `wait` out and get one answer.

## What must go through the log

A cut-off leader answers local reads with stale values. `status`, `output` and a look-up by key therefore commit an empty
entry first (5.8 ms). Polling a run by its id does not, because what becomes of one id is final: a stale view can only be
late. So a waiting client adds nothing to the log.

## Known limit

If the reply to an admission is lost, and the run fails or is cancelled before the client repeats the request, the repeat
starts the key again, as any submission of a failed key does. Closing that needs a request id in the ledger,
which [it now has](bugs/cancelled-submission-is-published.md).
