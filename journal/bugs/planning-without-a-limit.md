# Planning had no limit on memory or time

**Found by** a developer (a model), in [the checks of running](../checks-of-running.md).

**How it showed.** Sixteen cubes of ten columns took the leader 2.2 GB and five minutes. A leader whose heap is full exits.

**Cause.** Only binding had limits, and the planner multiplies what it is given. These were measured once each, with a local `explain` on four shared cores.

| Pipeline | Operators as bound | In the chosen plan | Live heap | Time |
|---|---|---|---|---|
| 1,998 tables, each with a join and a sum | 13,988 | 19,981 | 77 MB | 33 s |
| Four cubes | 20,486 | 16,413 | 165 MB | 28 s |
| One cube of 100 sums, bound in 52 MiB | 5,124 | 4,103 | 589 MB | 32 s |
| A union of 500 branches, and then 200 joins | 2,006 | 204,401 | 469 MB | 75 s |

**Fix.** `PlanSize` refuses over 50,000 operators as bound, and over 100,000 operators or 4,000,000 columns and terms in the plan. Those counts do not depend on the machine's load.
A single pass can still copy a long filter into thousands of branches before anything counts it. So on a coordinator, `PlanningBudget` also ends a request after five minutes of processor time, or once it has helped to fill two thirds of the heap.
`reckon reference` first binds in the process that nodes use, and stops if that meets a limit.

**Wrong guesses.**

- We first meant to count only the bound pipeline. The last row of the table ruled that out.
- With the counts alone, 8,000 conditions over 3,000 branches were still being planned after 200 s. A smaller such case spent its time in the sampler, and the limit on time refused it.

**What lost, on paper.** A full collection would tell garbage from plans, but could cost the leader its term. Planning in the child would send each question about a sample through a pipe.

**What stays.** Reading a bound pipeline passed no checkpoint, which was [mended later](bound-pipelines-fill-the-leaders-heap.md).
Garbage in the old generation counts as used, so a very large request can be refused soon after another. The reference has no limit on a pipeline that the binder refuses earlier for another reason.

**Cost.** Ten such cubes in one pipeline used to be planned, slowly, and are now refused. `reckon reference` starts one more process.

**Tests.** `LargePlansTest` and `PlanningBudgetTest`.
