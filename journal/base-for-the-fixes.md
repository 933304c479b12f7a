# The base for the fixes

Releases 0.10.0 to 0.12.0 each failed one test in CI, so users had only 0.9.0. We kept that work, since it holds fixes. Its single commits were lost,
and it came in as 73991b96. Commits between 043a764d and that one, which other entries name, are not in this history.

We ran the 237 scripts of known and mended bugs once on 73991b96: 126 held, 97 were broken and 14 could not tell.

- Eight bugs of 0.9.0 did not show. One of them, a paused worker that makes a published run exit 1, shows only now and then.
- `queued-run-is-never-late`, which was mended in 0.9.0, was broken. We have not found out why.
- Nine scripts could not build an earlier release, probably because they ran without a network.
- Five scripts of mended bugs failed in their set-up or ran out of time. They may need porting, or may hide regressions.
