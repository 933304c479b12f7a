# Polls whose clients had gone locked out `cancel`

- **Found by** an independent tester (a model).
- **How it showed.** After 1,100 polls with `?wait=3600` whose clients had closed, `cancel` exited with 3.
- **Cause.** The JDK's server tells a handler nothing of a closed connection, so each kept one of the 1,024 for an hour.
- **Fix.** At most 768 requests wait. One more sends the oldest away with 503, which a live client repeats.
- **Test.** `ApiServerTest.pollsWhoseClientsHaveGoneLeaveRoomForOthers`

Writing blanks now and then would find a closed connection, but needs the status line before the answer is known.
