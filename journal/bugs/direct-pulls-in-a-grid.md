# While relays stall, a worker of a grid connects to all others (open)

- **Found by** a developer (a model), when 2,000 workers in shared JVMs ran out of open files ([the grid](../grid.md)).
- **Cause.** A pull that its relay does not answer is made directly. At most 128 are under way for an input, but each leaves a connection behind. The simulator shows this; whether it was the cause in that run is not known.
- **Why it is left.** Direct pulls are what lets a run end when a relay is faulty. The manual asks for a limit of open files well above twice the number of workers.
- **What a fix needs.** No choice of routes can help while every relay drops blocks, as in the test: a reader must then meet each producer. Only the connections that are open at once could be bounded. Idle bulk lanes close after 40 s, and the control lanes that carry the pulls never do. Closing those tells both ends that messages were lost, so it was not tried in a round without large clusters.
- **Test.** `CostlyFaultsTest.aWorkerInAGridKeepsToItsRowAndColumnWhileRelaysStall`, expected to fail
