package reckon.planner.revise;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.PlanningThread;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.revise.Inheritance;
import reckon.plan.revise.Made;
import reckon.plan.revise.Revision;
import reckon.planner.Counts;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Rewritten;
import reckon.planner.stage.Outlook;
import reckon.planner.stage.Planned;
import reckon.planner.stage.StagePlanner;

/**
 * Decides whether one execution should give way to a new plan. It plans the whole pipeline again with the counts, and
 * compares the rest of the running plan with all that the new one could not inherit. It does no I/O, and one thread at a
 * time may use it.
 */
public final class Reviser {
    /** The round, and the tasks that are under way. */
    private static final double CHANGE_SECONDS = 0.1;

    /** Costs are rough, so a new plan must be clearly quicker. */
    private static final double MOST_OF_THE_TIME = 0.75;

    /** What a slot is taken to have after a stage has run out of memory, for each byte before. */
    private static final int MEMORY_CUT = 8;

    /** How many rows an operator that is still at work is taken to make, for each that it has made. */
    private static final double UNFINISHED = 4;

    /** @param recounted the running plan's edges, with the rows that are now expected */
    public record Verdict(Optional<Revisable.Plan> better, List<Edge> recounted) {}

    private record Running(Basis basis, StagePlanner planner) {}

    private record Candidate(Basis basis, Planned planned, Inheritance inheritance, double seconds) {}

    private final StagePlan plan;
    private final Revisable revisable;
    private @Nullable Running running;

    public Reviser(StagePlan plan, Revisable revisable) {
        this.plan = plan;
        this.revisable = revisable;
    }

    /** @param workers those that are there now */
    public Verdict revise(Made made, PlanOptions.Cluster workers, Surprises.News news) {
        return PlanningThread.call(() -> {
            Running now = running();
            PlanOptions.Cluster cluster = clusterFor(workers, made);
            // Only new slots make a slower pace a reason for other tasks.
            double slowness = cluster.slots() > revisable.cluster().slots() ? made.slowness() : 1;
            Counts counted = countsOf(now, made, _ -> true);
            Counts counts = counted.copyWith(Math.max(counted.slowness(), slowness));
            Outlook outlook = now.planner().outlook(now.basis().knowing(counts), cluster);
            double seconds = outlook.seconds(tasksLeft(made), counts.slowness());
            Integer tooLarge = made.shortOfMemory();
            double limit = tooLarge == null ? seconds * MOST_OF_THE_TIME : Double.POSITIVE_INFINITY;
            List<Candidate> candidates =
                    limit <= CHANGE_SECONDS ? List.of() : candidates(now, made, counts, cluster, news);
            return new Verdict(
                    candidates.stream()
                            .filter(each -> each.seconds() < limit
                                    && (tooLarge == null || !each.inheritance().keeps(tooLarge)))
                            .min(Comparator.comparingDouble(Candidate::seconds))
                            .map(best -> new Revisable.Plan(
                                    best.planned(),
                                    revisable.after(
                                            revision(news.text(), best, made, seconds), best.basis(), cluster))),
                    outlook.edges());
        });
    }

    /** The planner gives the same plan again, and with it the operators behind each edge. */
    private Running running() {
        if (running == null) {
            Basis basis = Basis.unpack(revisable.basis(), plan.sources());
            StagePlanner planner = basis.place(basis.rewrite());
            if (!planner.stages().equals(plan.stages())) {
                throw new IllegalStateException("The same premises gave another plan");
            }
            running = new Running(basis, planner);
        }
        return running;
    }

    private Counts countsOf(Running now, Made made, Predicate<Edge> isHeeded) {
        Counts counts = new Readings(plan, made)
                .addedTo(
                        now.basis().placing().counts(),
                        Lists.filter(
                                now.planner().gauges(),
                                gauge -> gauge.edges().stream().anyMatch(isHeeded)),
                        now.planner().estimator());
        // No edge counts the rows that a task makes for itself, but there are signs of how many they are at least.
        made.multiplying()
                .forEach(stage -> suspect(now.planner(), stage, _ -> UNFINISHED * Made.MULTIPLIED_ROWS, counts));
        Integer tooLarge = made.shortOfMemory();
        if (tooLarge != null
                && plan.stages().get(tooLarge).tasks() < revisable.cluster().slots()) {
            double memory = (double) revisable.cluster().memoryBytesPerSlot();
            suspect(now.planner(), tooLarge, rowBytes -> memory / rowBytes, counts);
        }
        return counts;
    }

    private static void suspect(StagePlanner planner, int stage, DoubleUnaryOperator rowsOfWidth, Counts counts) {
        Estimator estimator = planner.estimator();
        for (Rel operator : planner.multipliersOf(stage)) {
            double rows = rowsOfWidth.applyAsDouble(Math.max(1, estimator.rowBytes(operator)));
            counts.rows()
                    .merge(
                            estimator.signature(operator),
                            new Counts.Range(rows, rows, Double.MAX_VALUE),
                            Counts.Range::and);
        }
    }

    /**
     * The best plan for all that is known, and the one that changes least. That keeps the order of joins and heeds only the
     * news, so it can inherit stages that were somewhat off but are done.
     */
    private List<Candidate> candidates(
            Running now, Made made, Counts counts, PlanOptions.Cluster cluster, Surprises.News news) {
        PlanOptions options = now.basis().placing().options().withCluster(cluster);
        var all = new Basis.Premises(options, counts);
        Basis anew = now.basis().with(all, all);
        Candidate best = candidate(anew, anew.rewrite(), counts, made);
        boolean losesNothing = plan.stages().stream()
                .allMatch(stage -> made.finished().get(stage.id()) < stage.tasks()
                        || best.inheritance().keeps(stage.id()));
        if (losesNothing) {
            return List.of(best);
        }
        var some = new Basis.Premises(
                options, countsOf(now, made, edge -> news.edges().contains(edge.id())));
        Basis nearest = now.basis().with(now.basis().rewriting(), some);
        return List.of(best, candidate(nearest, now.planner().rewritten(), counts, made));
    }

    /** Workers that are away may come back, so a plan never shrinks for them. */
    private PlanOptions.Cluster clusterFor(PlanOptions.Cluster workers, Made made) {
        PlanOptions.Cluster planned = revisable.cluster();
        PlanOptions.Cluster larger = workers.slots() > planned.slots() ? workers : planned;
        long memory = Math.min(planned.memoryBytesPerSlot(), larger.memoryBytesPerSlot());
        return new PlanOptions.Cluster(
                larger.machines(),
                larger.workers(),
                larger.slots(),
                made.shortOfMemory() == null ? memory : Math.max(1, memory / MEMORY_CUT));
    }

    private Candidate candidate(Basis basis, Rewritten rewritten, Counts counts, Made made) {
        StagePlanner planner = basis.place(rewritten);
        Planned planned = planner.planned();
        Inheritance inheritance = Inheritance.between(plan, planned.plan());
        PlanOptions.Cluster cluster = basis.placing().options().cluster();
        double seconds = planner.outlook(basis.knowing(counts), cluster)
                .seconds(tasksLeft(planned.plan(), inheritance, made), counts.slowness());
        return new Candidate(basis, planned, inheritance, seconds + CHANGE_SECONDS + Costs.waitSeconds(cluster));
    }

    private int[] tasksLeft(Made made) {
        return plan.stages().stream()
                .mapToInt(stage -> stage.tasks() - made.finished().get(stage.id()))
                .toArray();
    }

    /** An inherited stage runs again if its blocks are gone and somebody has yet to read them. */
    private static int[] tasksLeft(StagePlan next, Inheritance inheritance, Made made) {
        int[] left = next.stages().stream().mapToInt(Stage::tasks).toArray();
        boolean[] isNeededAgain = new boolean[left.length];
        for (Stage stage : next.stages().reversed()) {
            int earlier = inheritance.stages().indexOf(stage.id());
            if (earlier >= 0 && !isNeededAgain[stage.id()]) {
                left[stage.id()] -= made.finished().get(earlier);
            }
            for (int id : left[stage.id()] == 0 ? List.<Integer>of() : stage.receives()) {
                Edge edge = next.edges().get(id);
                int before = inheritance.edges().indexOf(id);
                isNeededAgain[edge.producer()] |=
                        before >= 0 && !made.edges().get(before).isHeld();
            }
        }
        return left;
    }

    private static int tasksOf(StagePlan plan) {
        return plan.stages().stream().mapToInt(Stage::tasks).sum();
    }

    private Revision revision(String cause, Candidate best, Made made, double secondsBefore) {
        int finished = made.finished().stream().mapToInt(Integer::intValue).sum();
        int kept = plan.stages().stream()
                .filter(stage -> best.inheritance().keeps(stage.id()))
                .mapToInt(stage -> made.finished().get(stage.id()))
                .sum();
        return new Revision(
                cause,
                tasksOf(plan),
                tasksOf(best.planned().plan()),
                kept,
                finished - kept,
                secondsBefore,
                best.seconds());
    }
}
