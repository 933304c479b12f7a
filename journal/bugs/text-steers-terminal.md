# Users' text steered terminals and forged lines

- **Found by** an independent tester (a model).
- **How it showed.** An escape sequence in a CSV value reached the terminal through `run` and `status`. A line break in a key made a false line in `status` and in the logs.
- **Cause.** Errors and keys were printed as they were.
- **Fix.** `Shown` spells out control characters in all that commands print for people, and in each event of a node's log.
- **Test.** `ShownTest`, and `CommandsTest.aKeyOrValueSteersNoTerminalAndForgesNoLine`

A logging library with patterns could do the latter, but would add to each start.
