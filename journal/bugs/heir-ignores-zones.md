# A draining worker's heir could be in the zone of the other copy

- **Found by** an independent tester (a model), from reading.
- **How it showed.** In the simulator, output went to a worker in the zone that held its durable copy. Losing that zone would then cost the task.
- **Cause.** `Heirs` took the next usable worker in turn.
- **Fix.** It first looks in the zones where no copy stays. Spare copies are placed by the same rule.
- **Test.** `ZonesTest.aDrainingWorkersHeirIsNotInTheZoneOfTheOtherCopy`
- **Wrong guess.** The test first failed with the fix. It had taken a third copy, which the replica makes once its partner has gone, for the second.
