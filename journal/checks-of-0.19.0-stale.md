# Checks of 0.19.0: stale tables, numbers and claims

An independent tester (a model) read these changes and tried them on local clusters, for about half an hour, with 0.18.0 as the control. It injected no faults.

**Mended.**

- [A sound run failed for a repeated number](bugs/table-of-invoices-is-not-seen.md), in three forms that 0.18.0 ran.
- [A correction that moved a night](bugs/correction-moves-a-night-unseen.md) left a wrong balance.
- [A forgotten correction](bugs/forgotten-correction-guards-nothing.md) let an id be billed twice.

**Open, in [the known issues](../docs/known-issues.md).** Five of seven pipelines that join a second address gave two invoices one number: after a join with the orders or their totals, a union, or a semi join with the addresses.
Counting the matches of each row would catch them, but would also refuse lines with several taxes, so it was not tried. A late night outdates no roll-up, and no night of 0.18.0, which recorded no filter. That last case was seen on a cluster, and has no test of its own.

**Refused by design, though 0.18.0 ran it.** A table of payments from another file may not show its invoice's total, and neither may a `WARN` check. The way on with `list` and `unnest` ran.
A key that is an aggregate over a join on `uuid()` is refused too, though the join picks nothing.

**Held.** Twelve other sound joins passed. A late night outdated the next one under nine filters of dates and texts, and as the first night. Twins whose keys have no letters were refused after an upgrade, and went on with `--for`, which still refused another key.

**A wrong guess.** Lines that are numbered by `dense_rank` fail the check of joins, which looked like a regression. But 0.18.0 refuses them too, since each row needs a number of its own.

**The changed tests** were read again. They follow the changed rules, and most are stricter. Two accept more: a circle of two pipelines may take two rounds of repairs, and the test of a named reader no longer asks for the word "meanwhile".

**Not tried.** `--allow-stale` after `recover --discard`, circles with retired nights, credit notes on a cluster, and joins in generated pipelines.
