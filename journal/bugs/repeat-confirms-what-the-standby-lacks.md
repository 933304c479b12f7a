# A repeat confirmed a delivery that the synchronous standby lacked

- **Found by** an independent tester (a model).
- **How it showed.** The primary restarted while a commit waited for its standby. The repeat said "already delivered", and a failover then lost the night.
- **Cause.** A transaction that writes nothing waits for no standby.
- **Fix.** Where the server has such standbys, a repeat writes an empty logical message. A wait that is cancelled, which PostgreSQL only warns of, is exit code 3.
- **Cost.** A reader of the database's logical changes may see that message.
- **Test.** `OrdinaryClientTest.aDeliveryFindsThePrimaryAndItsRepeatWaitsForTheStandby`.
