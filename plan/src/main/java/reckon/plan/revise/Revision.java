package reckon.plan.revise;

/**
 * Why a running plan was replaced, for people.
 *
 * @param keptTasks the finished tasks that the new plan could take over
 * @param droppedTasks those that it could not
 * @param secondsBefore what the rest of the former plan was expected to take, given the counts
 * @param secondsAfter the same for the new plan
 */
public record Revision(
        String cause,
        int tasksBefore,
        int tasksAfter,
        int keptTasks,
        int droppedTasks,
        double secondsBefore,
        double secondsAfter) {}
