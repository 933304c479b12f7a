# A delivery waited for another without naming it

- **Found by** a review of the code (a model).
- **How it showed.** One paused `deliver` held another up for minutes, and nothing said which.
- **Cause.** The lock was simply waited for.
- **Fix.** The command tries the lock first, and names its holder's process, role, address and start. The wait has no limit, since a large delivery may take any time.
- **Test.** `OrdinaryClientTest.aWaitNamesTheDeliveryThatHoldsIt`.
