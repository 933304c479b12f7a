# No project uses up another's limits

## The problem

One project could create the ledger's 100,000 series, and every other project's new series was then refused. We went through all limits of the leader and the ledger for others of that kind.

| Limit | What one project could do to another | Now |
|---|---|---|
| 100,000 series | Get its runs refused | 10,000 for each project, and 100,000 outside |
| 256 open runs | Keep out all but its first run | For each project |
| 256 requests under way | Get them answered with 503 | For each project's tokens |
| Four to eight turns to be planned | Hold all of them with input that does not answer, until the others were refused after ten minutes | The project with the fewest goes next, and one more turn is kept while a single project has all |
| The last 1,024 tickets | Push out a cancelled submission's ticket, so that its repeat would start the key again. At 1,200 runs a minute a ticket lasted under a minute. | For each project's tokens |
| The last 100 refusals and 256 superseded failures | Push them out | For each project |

## Choices

**A limit for each, or shares of one pool.** A pool bounds the state better. But then what a project may do depends on its neighbours, and runs outside projects would have less than they had. So each has its own,
and the operator who declares a project accepts its cost.

**A project gets fewer series than the outside,** because each entry of the logbook still holds all of them. Ten full projects then cost what one full ledger did.

**A ticket begins with its token's project.** Tickets are opaque texts, so the ledger's format stays. `Latest` keeps each project's in persistent maps. A log without projects is replayed as before.
A refusal can come to belong to a project that is declared later, so the records are then grouped anew, or a member that loads a snapshot would keep other ones.

**A receipt names only its project's series.** It had those of all 200 tenants. If the logbook is lost, and all of a project's manifests too, the others' no longer tell where its series stood.

## Still shared

The workers, the passes of `prepare`, and the leader's heap, which bounds large plans and large requests. These make a run wait for room, and never refuse it.
Two projects whose inputs both hang can still hold all turns to be planned.

## Found on the way

The first test of `void` in a project failed before it got there. A series that is computed from rows has an empty prefix, which tells nothing. In a project that prefix is `acme/`,
so such a run seemed to share a series with every other run of the project, and got them refused for lacking claims.

## What projects share in 0.17.0

- **The workers.** A higher run that is not small takes slots from the large, lower runs of every project. Passes of `prepare` go one at a time, for up to two minutes each.
- **The leader.** It plans next for the project with the fewest plans under way, and no single project can hold all of its turns. Its memory is shared: a large plan waits while begun runs read 500,000 files, and a request of over 256 KiB while eight others are under way.
- **The warehouse.** Tokens guard Reckon's API, and not the files. Whoever may read the warehouse can read every project's tables.
  A message that the warehouse needs `recover` may name any project's key. Each publication records all projects' series, so very many slow it down.

The project owns every key that begins with `acme/`. It lasts for good, and `recover` learns it from the warehouse.
It cannot be created if a run that has not failed has such a key, or has drawn from a series with such a name.
