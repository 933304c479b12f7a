# A correction deleted another cluster's delivered rows

- **Found by** an independent tester (a model).
- **How it showed.** Two clusters both had a `night-1`. The second one's correction, with `--old-rows delete`, emptied the first one's invoices and exited 0.
- **Cause.** Earlier versions were matched by their keys. Only the run itself was compared by its id.
- **Fix.** The cluster names the ids of all versions, and [`Changes`](../deliver.md#one-plan-for-both-targets) refuses a record with one of their keys and another id. It also refuses a record that corrects one of them without being one of them, as a correction from before a restore does.
- **Test.** `PostgresRecordsTest.anotherClustersNightIsNotThisOnesEarlierVersion` and `aSiblingFromBeforeARestoreIsNoticed`, and `DeliveredChainsTest`.
