package reckon.acceptance.planner;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.ScratchUse;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.plan.revise.Inheritance;
import reckon.plan.revise.Made;
import reckon.task.LocalExecution.FinishedTask;

/** Stands in for the scheduler between two plans that ran in one process. */
public final class Revised {
    private Revised() {}

    public static Made made(StagePlan plan, List<FinishedTask> finished, @Nullable Integer shortOfMemory) {
        List<Integer> counts = Lists.map(
                plan.stages(),
                stage -> Lists.filter(finished, task -> task.stage() == stage.id())
                        .size());
        return new Made(
                counts,
                Lists.map(plan.stages(), stage -> counts.get(stage.id()) >= Math.min(stage.tasks(), Made.FIRST_TASKS)),
                Lists.map(counts, _ -> 0L),
                Lists.map(
                        plan.edges(),
                        edge -> new Made.Flow(
                                sentOn(edge, finished)
                                        .mapToLong(TaskReport.Sent::rows)
                                        .sum(),
                                sentOn(edge, finished)
                                        .mapToLong(TaskReport.Sent::bytes)
                                        .sum(),
                                0,
                                true)),
                shortOfMemory,
                List.of(),
                ScratchUse.NONE,
                1);
    }

    /** Throws unless every inherited edge has, task by task, the rows that the next plan makes by itself. Returns how many there are. */
    public static long checkInheritance(
            StagePlan earlier, List<FinishedTask> earlierTasks, StagePlan next, List<FinishedTask> nextTasks) {
        List<Integer> edges = Inheritance.between(earlier, next).edges();
        return IntStream.range(0, edges.size())
                .filter(edge -> edges.get(edge) != Inheritance.NONE)
                .peek(edge -> {
                    if (!digests(earlier.edges().get(edge), earlierTasks)
                            .equals(digests(next.edges().get(edges.get(edge)), nextTasks))) {
                        throw new IllegalStateException("Edge " + edge + " is inherited, and has other rows");
                    }
                })
                .boxed()
                .toList()
                .size();
    }

    private static List<Long> digests(Edge edge, List<FinishedTask> tasks) {
        return sentOn(edge, tasks).map(TaskReport.Sent::digest).toList();
    }

    private static Stream<TaskReport.Sent> sentOn(Edge edge, List<FinishedTask> tasks) {
        return tasks.stream().flatMap(task -> task.report().sent().stream()).filter(sent -> sent.edge() == edge.id());
    }
}
