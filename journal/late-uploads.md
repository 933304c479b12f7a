# Late uploads

[A later entry](leader-and-a-slow-store.md) supersedes the last section.

## The problem

On 200 workers 97% of the lines' files were in after 5.0 s, and the last after 8.2. The only cure was to run the task again, which never looked
worth it. And one paused store machine of twelve held a run of 0.2.0 for the whole 80 s.

## How much is the store's own

Bare requests through sound gateways of a MinIO on one machine, with one process stopped:

| | Took |
|---|---|
| Six processes in one erasure set, paused for 60 s: uploads of 13 MB | All 26 hung until the pause ended |
| Small writes, and `HEAD` of an object | Hung until 13 or 14 s into the pause, and took milliseconds from then on |
| Listings | Up to 5 s until then |
| Eight processes in two sets, paused for 32 s: uploads of 13 MB | 13 of 28 took 0.2 s, and the others hung until the end |

Every object is spread over all machines of its set, and MinIO waits for one that still accepts connections. **So no client can get past a paused machine of a store
with one set**, which is one of up to 16 drives. The name chooses the set, so with several sets another name may help where another gateway does not.

## Who can tell that an upload is late

| Option | Verdict |
|---|---|
| The worker, by a stall or a late answer | In a full store 200 uploads get 5 MB/s each, and megabytes wait in the sockets, so every one looks late. A worker has two to compare. |
| The leader, when three quarters are in | The last quarter may be the workers' second files, which still fill the store. |
| The leader, when few uploads end | Uploads that share a store end in waves, with a lull between. |
| The leader, once all would be in at the best mean rate so far | **Chosen.** That rate is one that the store has kept up. |

The first three were rejected by reasoning. The leader only gives leave, for one repeat at a time and to a quarter of the workers at most. Uploads that end earn further leave, so a store that stands still gets few repeats. The worker repeats an upload that has sent less than 4 MB, or has had no answer, for half a second.

**The first version** (`6fd4ea4`) also gave leave whenever four or fewer were storing. In a small cluster on a slow link that would have tripled the traffic. Now an
attempt must be later than its stage's quickest, and a repeat is broken off if it trickles like the first.

## The loser

| The repeat's name | |
|---|---|
| The same | A loser that lands late replaces a published object under its readers. A stuck gateway may hold the name's lock. It meets the same set. |
| A new one for every try | **Chosen.** The manifest names the winner, and nothing ever touches that again. The loser is waste. |

Waste can land at any time, so a leader looks through a published run again after 30 s, 6 minutes, 72 minutes and so on. It also collects what lands in a retired run, which used to stay.

The leader's reads, listings and conditional writes race too, after half a second or three times their usual time. Their callers already allowed for a write whose
first try had worked. Deletions do not race. Their losers are left to end the try that they have begun.

## Measured

Eight workers and 40 million events on one busy machine, with the MinIO of six processes behind four gateways. Three runs each, in seconds:

| | 0.3.0 | Now |
|---|---|---|
| One gateway holds every write for 8 s | 29.2, 34.6, 33.9 | 3.7, 1.9, 2.0 at `6fd4ea4`; 5.8, 3.3, 2.8 with the stricter leave |
| All gateways share 3 MB/s | | 103 uploads for 96 files, and 49.7 MB for about 46 |

## Choosing the gateway

Bare uploads of 25 MB from each of 64 real workers, one file at a time, to six machines of four cores. Seconds until the last worker was done:

| | Two files | Four files |
|---|---|---|
| Gateways in turn | 9.9, 7.8, 5.5, 6.2 | 9.1, 5.3, 3.7, 7.5 |
| From the second file on, the first of three to answer a probe | 4.9, 4.8, 6.8, 5.8 | 3.7, 3.5, 3.7, 4.7 |
| The first file too, one trial | 3.4 | |

The store's CPU was only 55% busy: its slowest machine sets the pace, and 60% of that machine's traffic is its share as a gateway. Every upload of 1 MB now probes four
(`e948da3`). A probe that only connects did as well in one trial, but it would not see a paused process, nor pass a proxy. Eight files were no better than three, so files are not split.

## A paused machine of a store with two sets

The same night, on eight store processes in two sets of four, one of them stopped for 60 s during the run. One run each:

| | Files stored | Published after |
|---|---|---|
| At most two repeats, and a rate only from half of a stage (`ec181f1`) | Not recorded | 62 s |
| Repeats go on while they get through, and a rate from a quarter (`d87978c`) | After 5 s | 165 s |
| The same, and the losers of the leader's requests are not cut off | Not recorded | 62 s |

**The uploads get past the pause, and the run does not.** The leader's listings need every set, and its records have fixed names. With sets of four, such requests
hung for about 29 s, so the leader handed over, and so did its successors.

**The 165 s are not explained.** The third leader waited for exactly two minutes, while trivial requests were answered. That looks like a lock left behind on the name of its
logbook entry, until MinIO let it expire. But bare conditional writes during a pause left no such lock, whether they raced or not, and whether or not their losers were cut off.
Leaving the losers alone is a precaution.

## Retries and gateways, as of 0.11.0

With several gateways, large output goes in files of about 12 MB, up to four a task, each through a gateway that answers quickly. A request that
fails is tried up to 12 times over about 20 s of backoff, and one that is late is sent through another gateway as well. A gateway that breaks a
connection or is overtaken is avoided for 30 s. An upload gets
10 s and a further second for each 2 MB.
