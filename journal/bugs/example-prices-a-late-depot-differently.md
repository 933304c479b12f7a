# `many-nights.sql` priced a late depot by its own ranks

An independent tester (a model) found it. Most of a late depot's shipments got another price than on time.

**Cause.** Carriers and customers were ranked among the deliveries that were not yet claimed.

**Fix.** They are ranked among all deliveries of the night's files. The run that went without the depot still had to rank without it.

**Cost.** Copies of earlier nights' deliveries count in the ranks, and a statement's `shipments` are those of its rank.

**Test.** `SettlementAcrossNightsTest.aLateDepotIsPricedByTheWholeDaysRanks`.
