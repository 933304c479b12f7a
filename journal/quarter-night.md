# A quarter of the night, on real machines

## The questions

[At full size](where-the-time-goes.md) a close left its cores idle for half of the time. Processes on one machine share their link, their store and their speed, so they cannot answer these:

1. Do fetching ahead, homes by pace and an admission that overlaps the start remove those waits, on machines that really differ?
2. What does the worst night cost, when half of the workers and the leader are lost?

Four workers with a quarter of the night give each the same work as at full size, for under a third of the cores.
