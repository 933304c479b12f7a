# Blame from the whole graph of links

## The problem

Three of 132 real workers lacked a third of their links, and the run took 50 s instead of 20 s, with a store machine lost as well. Only pulls complained, so nothing was
known before the scan had ended. `LinkJudge` then judged each complaint alone, and blamed sound workers too. An exclusion ended after 10 s untested, and belonged to one run.

## What was built

An unanswered push or pull is only a *suspicion*. The leader has both ends ping each other and 16 witnesses, and a link is cut when both ends find the other silent.
`CutGraph` covers the cuts greedily, ranks workers by all of their bad links, suspected ones included, and starts from nothing at each new result. So an early wrong verdict is
undone. The graph belongs to the leader's term, and not to a run.

Taking unanswered pushes as proof would be a second quicker. It was not built, since acknowledgements wait behind the receiver's disk, and a cluster that spills would exclude itself.
Pings have their own connection for that reason. [A handshake for every pair](bugs/slow-network-restarts-run.md) is avoided by the bound on each test, and by a pause of 2 s after a clean one.

## Gain

Simulated on 132 machines, three seeds, in seconds:

| | Calm | Three lack a third of their links |
|---|---|---|
| 0.8.0 | 34, 35, 30 | 43, 42, 44 |
| With the growing roster | 32, 34, 30 | 42, 43, 39 |
| **And this** | 33, 34, 32 | 35, 33, 34 |

With 16 worker processes on a busy machine, three of which lacked five links, one run took 4.4 s and the next 3.1 s, against 2.5 s with those three dead.

Fifteen calm nights on 64 machines took 29.6 s on average with 0.8.0 and 28.7 s with all of these changes, at worst 33.4 and 30.8 s, with two needless exclusions and none.
With 1,600 workers and one machine lost, the leader sent and received exactly as many messages as before.

## What went wrong

- **A worker that was behind with its own messages heard nobody,** and was excluded for a second on a calm night. Its clock now starts only when an echo has come back from the leader, behind the pings.
- **Busy sources were excluded.** A source whose link is not known to be cut now takes three complaints before `LinkJudge` hears of it. One calm night in three on 132 machines still has a worker sit out.
- **The rule that excluded a worker whose copy had won is gone.** It is what excluded 99 workers that waited for one home. [Its removal had failed before](bugs/sound-workers-excluded.md), because nothing else found a deaf machine.
- **An exclusion without an end would stop a run with one copy of its input.** So a run spares the worker that it needs, and covers the same cuts from their other ends.

`LinkJudge` remains for links that are slow or pass only pings, and for a cut between two spared workers. It still judges one complaint at a time.

## The rules, as of 0.11.0

Two workers may both reach the leader and not each other. When a push or a pull has had no answer for about a second, both ends ping
each other and up to 16 other workers. A link is *cut* if neither end gets an answer. The leader then *excludes* the workers with the most bad
links until no cut is left, and their output is made again. `reckon status` shows it:

    worker-4         10.0.0.4:7410          excluded, since it cannot reach worker-1, worker-2

An excluded worker gets no work from any run. Its links are tested every few seconds, and less often each time that it is excluded again. It is
taken back when they pass. If it is the only one with an input file, that run keeps it, and does without the other ends instead.
