# The ledger logs decisions, not requests

Up to 0.4.0 every member judged every command, again at each replay, by the rules of its own release. So a change of a rule
rewrote history. Now the leader judges a command on a copy of the book, and logs the changes. Members store them.

| Option | Why it lost |
|---|---|
| A version on each entry, and every old rule kept | The guard against a second bill alone is 700 lines that change with each release. |
| A snapshot at each clean stop | A crash, or a member that was down, still leaves a tail. |
| The leader runs ahead on its copy | One entry that is lost would void all those after it, to gain speed that no run needs. |

A decision counts only in its term, and only on the book that was judged, which its number names. So one that arrives after
its timeout cannot land on top of another. That number also took the log index's place in run ids, since a leader does not
know an entry's index before it appends it. The leader reads each decision back before it proposes it, and a rule that throws fails one command.

**Cost.** Commands that change something commit one after another, each after a copy of the book's maps, where they used
to share a sync. A `NoOp` needs no copy and holds nothing up. A run's record is logged with each of its steps.
Copying and judging took 6 ms for each command with 20,000 runs in the book, on a busy machine.

## Logs of 0.1.0 to 0.4.0

Members hold the old entries and take no snapshot. The first leader replays them by a frozen copy of the rules that all four
releases share, and logs the result as a baseline. Only the judgement of a second bill at the commit differs between them,
and an entry does not name its release. So that is read from evidence, in this order:

1. Committed, if no rival meets what both releases required of a twin, or if the log notes the run as published, void or retired.
2. Refused, if the leader logged the refusal after it.
3. Whatever the next numbering run's `seriesSeen` shows.
4. Committed, if it was made again.
5. The warehouse: a manifest or logbook entry, or else the record of the input, which a leader wrote unless it expected a refusal.

If the record is another run's too, or there is none to look for, nothing shows the outcome. The run then fails, and its error
names its numbers, which no run gets. It takes an upgrade between a commit and the next entry of that run. Holding it for the
operator would need a new command to publish it, and submitting it again does the same under the guard.
