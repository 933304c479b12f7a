# `coordinator recover` failed right after the coordinators were started

**Found by** an independent tester (a model).

**How it showed.** It waited for a minute, exited with 3, and advised to run `recover`.

**Cause.** It asked each coordinator once to go on, and repeated only the catch-up, which needs that.

**Fix.** It first waits for each coordinator that listens to take part or ask for a recovery. If none then agrees, it waits for all of them, and asks again only if all have come.
Each wait lasts 30 s at most. Asking all the time would force the first majority to start, which could lack the highest log.

**What failed.** The first fix took any answer for a started coordinator. Another tester (a model) showed that one listens a second before it answers its peers, so the recovery gave up the only log.

**Test.** `RecoverCommandTest`.
