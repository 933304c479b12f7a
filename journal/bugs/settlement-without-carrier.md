# The settlement example lost a delivery without a carrier

- **Found by** an independent tester (a model).
- **How it showed.** It was on no invoice, and not in `suspense`.
- **Cause.** The inner join with the carriers' ranks drops it.
- **Fix.** It is listed as `NO_CARRIER`. A generated night has no such delivery, so its rows are unchanged. The comments no longer claim more than one day.
- **Test.** `SettlementAcrossNightsTest`

The same tester showed three cases across nights, which that class has as expected failures. The example is the fixed main job and reads no earlier night, so they stay.
