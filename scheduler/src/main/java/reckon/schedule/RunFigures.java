package reckon.schedule;

/**
 * What a run has cost. A change of leader can drop what was both begun and lost in the last second before it.
 *
 * @param rounds those that this leader proposed, and those agreed before it; publication is not among them
 * @param waits the longest chain of stages that waited for all of their producers
 * @param shuffledBytes the blocks that reached a task from another worker
 * @param taskSeconds all attempts' time, the next two included
 * @param redoneSeconds of attempts that were lost or failed, or that replaced lost output
 * @param speculativeSeconds of attempts that lost a race
 * @param fetchedBytes what the finished attempts have read of the input and of stored rows
 * @param reusedFiles the input files of which they have read stored rows
 */
public record RunFigures(
        int rounds,
        int waits,
        long inputRows,
        long shuffledBytes,
        long durableBytes,
        int tasks,
        int attempts,
        double taskSeconds,
        double redoneSeconds,
        double speculativeSeconds,
        long fetchedBytes,
        int reusedFiles) {}
