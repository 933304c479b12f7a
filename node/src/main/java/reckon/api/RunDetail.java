package reckon.api;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.planner.explain.Analysis;
import reckon.planner.explain.Explanation;

/**
 * A run's plan and what became of it. Times are milliseconds since it was submitted, and -1 for what has not happened.
 *
 * @param analysis null until the run has workers
 */
public record RunDetail(
        Explanation plan, @Nullable Analysis analysis, long nowMillis, List<Stage> stages, List<Attempt> attempts) {
    /** @param redoing finished tasks whose output was lost and is needed */
    public record Stage(
            int id,
            String name,
            int tasks,
            int finished,
            int running,
            int redoing,
            long startMillis,
            long endMillis,
            double taskSeconds) {}

    /** Written as an array, since a large run has tens of thousands. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({
        "stage",
        "task",
        "worker",
        "assignedMillis",
        "startMillis",
        "endMillis",
        "state",
        "copy",
        "note",
        "storingMillis"
    })
    public record Attempt(
            int stage,
            int task,
            String worker,
            long assignedMillis,
            long startMillis,
            long endMillis,
            String state,
            boolean copy,
            String note,
            long storingMillis) {}
}
