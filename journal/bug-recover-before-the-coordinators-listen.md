# `coordinator recover` failed right after the coordinators were started

**Found by** an independent tester (a model).

**How it showed.** It waited for a minute, exited with 3, and advised to run `recover`.

**Cause.** It asked each coordinator once to go on, and repeated only the catch-up, which needs that.

**Fix.** If none agrees, it waits until all listen, for 30 s at most, and asks again. Asking all the time would force the first majority to listen, which could lack the highest log.

**Test.** `RecoverCommandTest`.
