# The tails and the store on 132 machines

## The problem

The target is 0.65 of 0.8.0's time on 132 one-core workers. The timelines and profiles of [0.9.0's calm runs](worst-night-on-132.md) show what is not the tasks' own code. This is the run of 14.3 s.
**Nothing on this page was timed on those machines after its change.**

| | Seconds | The median worker's idle time | |
|---|---|---|---|
| Admission, and the plan's way to the workers | 1.2 | | |
| Scan and first exchange | 5.7 | 0.3 | The core is busy throughout |
| Dedup | 2.1 | 0.6 | Tasks take 0.3 to 1.3 s |
| Tiers, charges, invoices | 1.8 | 0.5 in the charges | Their three light waits take 0.2 to 0.3 s each |
| Writing lines | 3.3 | 2.9 | The store takes 1.4 GB/s, which would be 2.4 s |
| The commit | 0.2 | | |

**Why the scan takes more than its reading:** it is bound by the processor. Over a whole run a worker's tasks take 4.4 CPU s, its folds 0.5, the compiler and the collector 0.6, and its network thread 0.7. The tunnel and the kernel take
about 2.3 s outside the process, and 0.9 s is stolen. So the exchange costs 3 s, about 10 ns a byte at each end, and only fewer bytes would change that. No method of the network thread has more than 0.05 s.

## Uploads herd onto one gateway

A worker stores two files of lines, one after the other. In all four calm runs the first ones fell into two groups: about 70% took 1.1 to 1.5 s, and the others 2.0 to 3.2 s. The second ones did not.
In three of them the stage ended when the last of the slow group had stored its second file, about 0.5 s after the bulk.

Each upload probes its own gateway and three others, and takes [the first to answer](late-uploads.md#choosing-the-gateway). In one run, 13 of the 17 uploads whose own gateway was the second were slow, and a quarter of all the
others, which is what one favourite among eight would give. The other runs show this less clearly, and gateways are not logged. Most first uploads begin within 0.15 s, on an idle store, whose gateways answer everybody in the same order.

[Real machines later refuted this](before-the-full-night.md#the-gaps-on-132-real-workers), and the rule was taken back. An upload now keeps its turn unless another gateway answers sooner by 15 ms and half of its own time. That should gain up to 0.5 s. The wrong guess was lost SYN packets, since the groups lie one second apart. But the very first uploads were slow as often as the later ones.

## Durable edges waited for the store

The blocks of a task that also writes a table counted at once, unless they were durable. After some faults half of all edges were priced so, and with a store machine lost, the journal's stages waited 18 s for the credit notes' files.
They now count at once too, and are copied after the upload. Until then the task is wanted, so its input is kept.

## A drain lost kept edges

One drain ran 43 dedup tasks again. Each had `durable` edges and one that was `keep`. The leader took the durable copy for all of the task's output, so nothing was handed over.
The simulator's drains had one mode for all edges. With two it redid 10% of a run, and now nothing: a replica counts as whole only if every edge is durable.

## Priced and not built

| | Gain | Why not |
|---|---|---|
| Fewer partitions for machines that scanned slowly | 0 to 0.16 s | A replay of four timelines gave the slowest 2 to 25 workers one task, and the fastest three. Speeds correlate by 0.5 to 0.7, and the last worker is mostly one that had seemed sound. |
| Copying a slow worker's second dedup task sooner | At most 0.25 s | The first thief is free after 1.0 s, pulls for 0.3 s and computes for 0.5. |
| Sorting the lines while the numbers are awaited | About 0.1 s | Only a worker's first task is on the path, and it takes 0.17 s. |
| Uploading the columns that need no number as a first part | About 0.4 s | They are ready 1.15 s sooner, but [parts cost the store](storing-files.md#what-a-request-costs-the-store) about 30% more. |
| The same in one request that stays open | About 1 s | See below. |
| Fewer bytes | At most 0.3 s | The files are within 11% of their entropy. In the order of the shipments, the other columns would grow by more than the ids shrink. |

**The open request is the one large gain left.** 99% of a file of lines is known in the charges' stage. Only the entity, the invoice number and a hot customer's offset come later. A task could declare a padded length, send the early
column chunks, and add the late ones and the footer when they come. The planner would have to find such columns, and bet that the join which brings the late ones keeps every row once. A request would outlive its task,
its checksum would go in a trailer, which not every store knows, and a lost bet or a broken request would fall back to today's path.
