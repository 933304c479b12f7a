package reckon.planner.stage;

import java.util.Arrays;
import reckon.plan.Edge;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/** When each stage of a plan is expected to end if nothing fails, and how many waits lie on the way. */
final class Timeline {
    private final StagePlan plan;
    private final PlanOptions.Cluster cluster;
    private final double[] startSeconds;
    private final double[] endSeconds;
    private final int[] waits;
    private final int[] readers;

    Timeline(StagePlan plan, PlanOptions.Cluster cluster) {
        this.plan = plan;
        this.cluster = cluster;
        startSeconds = new double[plan.stages().size()];
        endSeconds = new double[plan.stages().size()];
        waits = new int[plan.stages().size()];
        readers = new int[plan.edges().size()];
        int[] rounds = new int[plan.stages().size()];
        plan.rounds()
                .forEach(round -> round.items().stream()
                        .mapToInt(StagePlan.Agreement::stage)
                        .distinct()
                        .forEach(stage -> rounds[stage]++));
        for (Stage stage : plan.stages()) {
            int id = stage.id();
            for (int received : stage.receives()) {
                Edge edge = plan.edges().get(received);
                int producer = edge.producer();
                boolean waitsForAll = rounds[producer] > 0 || !(edge.routing() instanceof Edge.Routing.Forward);
                waits[id] = Math.max(waits[id], waits[producer] + (waitsForAll ? 1 : 0));
                startSeconds[id] = Math.max(startSeconds[id], endSeconds[producer]);
                readers[received] += stage.tasks();
            }
            endSeconds[id] = startSeconds[id]
                    + Costs.stageSeconds(stage.tasks(), stage.taskSeconds(), cluster)
                    + rounds[id] * Costs.ROUND_SECONDS;
        }
    }

    double halfDoneSeconds(int stage) {
        return (startSeconds[stage] + endSeconds[stage]) / 2;
    }

    /** To publication: the longest chain of stages, unless there is more work than the slots can do in that time. */
    double seconds() {
        return Math.max(Arrays.stream(endSeconds).max().orElse(0), workSeconds() / cluster.slots())
                + Costs.ROUND_SECONDS;
    }

    double workSeconds() {
        return plan.stages().stream()
                .mapToDouble(stage -> stage.tasks() * stage.taskSeconds())
                .sum();
    }

    int waits() {
        return Arrays.stream(waits).max().orElse(0);
    }

    /** The tasks that read an edge. */
    int readers(Edge edge) {
        return readers[edge.id()];
    }

    long shuffledBytes() {
        return (long) plan.edges().stream()
                .mapToDouble(edge -> Costs.wireBytes(edge.routing(), (double) edge.bytes(), readers(edge), cluster))
                .sum();
    }
}
