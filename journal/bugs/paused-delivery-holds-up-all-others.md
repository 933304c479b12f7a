# A paused delivery holds up all others to its database

- **Found by** an independent tester (a model).
- **How it shows.** One `deliver` is paused in its `COPY`. Another, into another schema, still waited after 150 s.
- **Cause.** All deliveries to a database take one advisory lock, and a paused process's kernel still answers the server's keepalives.
- **Still open.** The wait [names its holder](delivery-waits-for-nobody-by-name.md). A limit on it would fail sound deliveries that wait behind a large one.
  A lock for each schema needs more thought, since a correction may delete anywhere on the search path.
- **Test.** `OrdinaryClientTest.aPausedDeliveryHoldsUpNoneIntoAnotherSchema` is expected to fail.
