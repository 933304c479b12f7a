# Rebuilt claims were not what the night had billed

- **Found by** an independent tester (a model).
- **How it showed.** After the advised repair, one shipment was never billed and another was credited twice.
- **Cause.** The rebuild saw an empty `claimed`. We had wrongly thought that this could only claim too much, and that too much was harmless.
- **Fix.** `claimed` shows the runs that stood at the run's turn, and the count of keys must equal the recorded one.
- **Test.** `IndexUpkeepTest.aRunIsRebuiltWithTheClaimsThatItSaw`
