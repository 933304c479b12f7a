package reckon.planner.stage;

import java.util.Arrays;
import java.util.List;
import reckon.plan.Edge;
import reckon.plan.Stage;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/**
 * How long the rest of a plan will take. Unlike a {@link Timeline} it expects the plan to fit its rows badly.
 *
 * @param heaviestShares for each edge, the share of its rows that its largest partition gets
 */
public record Outlook(List<Stage> stages, List<Edge> edges, List<Double> heaviestShares, PlanOptions.Cluster cluster) {
    /** A task that does not fit writes its rows to disk and reads them again, more than once. */
    private static final double SPILLING_SLOWDOWN = 3;

    /** Tasks are sized with room to spare. */
    private static final double OVERLOAD_BEFORE_SPILLING = 2;

    /**
     * @param tasksLeft for each stage
     * @param slowness how many times their estimate the work on rows takes. What a task or a stage costs by itself stays.
     */
    public double seconds(int[] tasksLeft, double slowness) {
        double[] endSeconds = new double[stages.size()];
        double workSeconds = 0;
        for (Stage stage : stages) {
            List<Integer> inputs = stage.receives();
            int left = tasksLeft[stage.id()];
            double start = inputs.stream()
                    .mapToDouble(edge -> endSeconds[edges.get(edge).producer()])
                    .max()
                    .orElse(0);
            long operators = stage.steps().stream()
                    .flatMap(step -> step.body().operators())
                    .count();
            double taskSeconds = (double) operators * Costs.OPERATOR_SECONDS
                    + stage.taskSeconds() * (spills(inputs) ? SPILLING_SLOWDOWN : 1)
                    + (slowness - 1) * Math.max(0, stage.taskSeconds() - Costs.TASK_SECONDS);
            double longest = taskSeconds * unevenness(inputs);
            endSeconds[stage.id()] =
                    start + (left == 0 ? 0 : Math.max(longest, Costs.stageSeconds(left, taskSeconds, cluster)));
            workSeconds += left * taskSeconds;
        }
        return Math.max(Arrays.stream(endSeconds).max().orElse(0), workSeconds / cluster.slots());
    }

    /** The rows of the largest task, in those of the mean one. */
    private double unevenness(List<Integer> inputs) {
        double largest = 1;
        double mean = 1;
        for (int id : inputs) {
            Edge edge = edges.get(id);
            if (!(edge.routing() instanceof Edge.Routing.Broadcast)) {
                largest += (double) edge.rows() * heaviestShares.get(id);
                mean += (double) edge.rows() / edge.partitions();
            }
        }
        return largest / mean;
    }

    private boolean spills(List<Integer> inputs) {
        double bytes = inputs.stream()
                .mapToDouble(id -> Sizing.memoryOf(edges.get(id)))
                .sum();
        return bytes > OVERLOAD_BEFORE_SPILLING * (double) cluster.memoryBytesPerSlot();
    }
}
