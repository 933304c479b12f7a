# The leader and a slow, paused or lost store machine

## The problem

[Uploads got past a paused machine, and the run did not](late-uploads.md). The leadership went round, and once a run took 165 s for a pause of 60.

All figures are from one busy machine: eight MinIO processes in two sets of four, three coordinators, two workers, and a small numbering job without an index that takes 2 to 6 s.
One store process is paused for 60 s, or killed, just after admission. Beside the run, a bare client writes a new name and lists once a second, through one sound gateway.
Under a pause, its last slow request ended after 11 to 28 s. That is the store's own outage.

## A paused machine

Each row adds to the one before. Only the first two were run in turn.

| | Seconds from the pause to publication | Beyond the store's outage | Handovers |
|---|---|---|---|
| 0.8.0 | 63, 61, 62 | 45, 38, 39 | 1, 3, 3 |
| The leader hands over only if a follower can write | 12, 62, 61 | 1, 38, 41 | 0, 2, 3 |
| A listing answers for a late read, and the follower reads what the leader must | 14, 26, 29, 25, 25, 35 | 2, 1, 2, 12, 12, 17 | none |
| Names that are yet to be written are listed, as below | 63, 33, 15 | 37, 11, 0 | 1, 0, 0 |
| A follower's try counts only if it took under 3 s | 12, 31, 21, 31, 31, 26 | 0, 4, 0, 3, 3, 11 | none |

**Our guess was wrong** that the listings and the handovers were the cause. A stack trace showed the leader reading `identity.json`. With bare requests, three of eight objects
that were read as the pause began could not be read through any gateway until it ended, although new names worked after 24 s. MinIO seems to hold their locks. Listings still work,
and give each object's ETag. So `LockedObjects` takes a listing for the answer if the ETag is the MD5 of the bytes that it knows. Skipping a late read was not built, since those reads are what
notices a swapped warehouse.

**A handover is harmful, though.** The 63 s in the fourth row came from one: a follower's try had hung too, and only ended first. The new leader then had to read every manifest, and one was locked.

**Left.** A new leader, and a pipeline that reads a locked file or claim, still wait out the pause. Five of the last 15 runs took 11 to 17 s beyond the bare client's outage.
That client saw only one gateway, and a request is given up only after 10 s. We did not separate the two.

## A killed machine, and the 165 s

One of two runs took 69 s although the store had no outage at all. The leader was writing its next logbook entry. It asks every second whether that name exists, and a gateway that dies during
such a request leaves the name locked until MinIO lets the lock expire.

| A gateway is killed while it is asked for eight absent names | Seconds until each could be written |
|---|---|
| By `HEAD` | Seven at once, and one after 99 |
| By listing | All at once |

So the leader now lists the names of its next entry and of a run's manifest. Three more runs took 1.9, 2.2 and 2.1 s, as calm ones do. Three runs prove little of so narrow a window; the bare
requests are the evidence.

This is the likely cause of the 165 s, in which a leader waited two minutes for its entry while other requests were answered. The earlier search tried only writes. We produced such a lock with a
killed gateway, and not with a paused one.

## Waiting at admission

30 s of `503 SlowDown` refused a run whose deadline was far off. `Holds` now plans it again each second, until its deadline, for a throttling or hung store, absent workers, and files that are missing while a machine is away.
Other failures of the warehouse hold a submission for 25 s, which is enough for a handover. Holding every passing failure was rejected, since a mistyped endpoint would then cost an hour.
A leader knows only of machines that it has seen, so one that was elected after a machine left still refuses for that machine's files.

## A hung read

A read of a run's files reports every 8 MB. After 45 s without that, it is left behind and gives up its place. A limit on the whole read would have failed large runs.
