# `deliver` failed for ever if the first of two hosts was a standby

- **Found by** an independent tester (a model).
- **How it showed.** After a switchover each attempt exited 1, and psql's `target_session_attrs` was refused or ignored.
- **Cause.** The driver was never told which server to look for.
- **Fix.** `deliver` takes the primary among several hosts, and `extract` heeds that setting.
- **Test.** `OrdinaryClientTest.aDeliveryFindsThePrimaryAndItsRepeatWaitsForTheStandby`.
