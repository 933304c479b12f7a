package reckon.planner.explain;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ScratchUse;
import reckon.plan.revise.Made;
import reckon.plan.revise.Revision;

/**
 * A plan as it ran, as {@code explain --analyze} shows it. While a stage runs, its figures are those of its finished tasks.
 *
 * @param decisions the revisions in their order, and then the surprises that left the plan as it was
 */
public record Analysis(
        List<Decision> decisions,
        List<OperatorLine> operators,
        List<StageLine> stages,
        List<EdgeLine> edges,
        ScratchUse scratch) {
    /** @param outcome for people, as is the cause */
    public record Decision(boolean revised, String cause, String outcome) {}

    /** @param rows null unless they all cross an edge, and all tasks that make them have finished */
    public record OperatorLine(
            String step,
            String operator,
            @JsonProperty("estimated_rows") long estimatedRows,
            @JsonProperty("most_rows") long mostRows,
            @Nullable Long rows,
            int tasks,
            String how) {}

    /**
     * @param reusedTasks those that stored work has spared
     * @param tasks those whose output the present leader has had stored
     */
    public record Stored(@JsonProperty("reused_tasks") int reusedTasks, int tasks, long bytes) {}

    /** @param spilledBytes what its tasks wrote to disk for lack of memory */
    public record StageLine(
            int id,
            String name,
            int tasks,
            int finished,
            Times times,
            @JsonProperty("estimated_task_seconds") double estimatedTaskSeconds,
            @JsonProperty("spilled_bytes") long spilledBytes,
            Stored stored) {}

    /** In milliseconds since the submission, and -1 for what has not happened. The seconds are over all attempts. */
    public record Times(
            @JsonProperty("start_millis") long startMillis,
            @JsonProperty("end_millis") long endMillis,
            @JsonProperty("task_seconds") double taskSeconds) {}

    /** @param heaviestRows those that are known to have gone to its largest partition; 0 if it has only one */
    public record EdgeLine(
            int from,
            List<Integer> to,
            String routing,
            List<String> keys,
            int partitions,
            String mode,
            @JsonProperty("estimated_rows") long estimatedRows,
            long rows,
            long bytes,
            @JsonProperty("heaviest_rows") long heaviestRows) {}

    /**
     * @param times by stage, as is {@code stored}
     * @param passedOver the surprises for which no better plan was found
     */
    public static Analysis of(
            Explanation plan,
            Made made,
            List<Times> times,
            List<Stored> stored,
            List<Revision> revisions,
            List<String> passedOver) {
        return new Analysis(
                Lists.join(
                        Lists.map(revisions, Analysis::decision),
                        Lists.map(
                                passedOver, cause -> new Decision(false, cause, "No other plan was clearly quicker."))),
                Lists.map(plan.operators(), operator -> line(operator, plan, made)),
                Lists.map(plan.stages(), stage -> line(stage, times.get(stage.id()), stored.get(stage.id()), made)),
                Lists.map(plan.edges(), edge -> line(edge, made.edges().get(edge.id()))),
                made.scratch());
    }

    public String text() {
        return AnalysisText.of(this);
    }

    private static Decision decision(Revision revision) {
        return new Decision(
                true,
                revision.cause(),
                "Planned again, with %s in place of %s, to take %s and not %s. Of the finished tasks, %d were kept and %d dropped."
                        .formatted(
                                Plural.of(revision.tasksAfter(), "task"),
                                Plural.of(revision.tasksBefore(), "task"),
                                Tables.seconds(revision.secondsAfter()),
                                Tables.seconds(revision.secondsBefore()),
                                revision.keptTasks(),
                                revision.droppedTasks()));
    }

    private static OperatorLine line(Explanation.OperatorLine operator, Explanation plan, Made made) {
        boolean isCounted = !operator.edges().isEmpty()
                && operator.edges().stream()
                        .map(edge -> plan.stages().get(plan.edges().get(edge).from()))
                        .allMatch(stage -> made.finished().get(stage.id()) == stage.tasks());
        long rows = operator.edges().stream()
                .mapToLong(edge -> made.edges().get(edge).rows())
                .sum();
        return new OperatorLine(
                operator.step(),
                operator.operator(),
                operator.rows(),
                operator.mostRows(),
                isCounted ? rows : null,
                operator.tasks(),
                operator.how());
    }

    private static StageLine line(Explanation.StageLine stage, Times times, Stored stored, Made made) {
        return new StageLine(
                stage.id(),
                stage.name(),
                stage.tasks(),
                made.finished().get(stage.id()),
                times,
                stage.tasks() * stage.taskSeconds(),
                made.spilledBytes().get(stage.id()),
                stored);
    }

    private static EdgeLine line(Explanation.EdgeLine edge, Made.Flow flow) {
        return new EdgeLine(
                edge.from(),
                edge.to(),
                edge.routing(),
                edge.keys(),
                edge.partitions(),
                edge.mode(),
                edge.rows(),
                flow.rows(),
                flow.bytes(),
                flow.heaviestRows());
    }
}
