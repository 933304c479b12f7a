package reckon.planner.revise;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.plan.revise.Made;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/** Watches one execution for what was not expected. A look takes time in proportion to the edges. */
public final class Surprises {
    /** Sizes are chosen with this much to spare. */
    private static final double TOO_MANY = 4;

    /** Too high an estimate costs less, and so does any of a small edge, so those must be further off to be worth planning for. */
    private static final double FAR_OFF = 16;

    private static final int FEW_ROWS = 500_000;

    private static final int MOST_CAUSES = 3;

    /**
     * @param causes for people
     * @param edges those that they concern
     */
    public record News(List<String> causes, List<Integer> edges) {
        public boolean isEmpty() {
            return causes.isEmpty();
        }

        public String text() {
            int more = causes.size() - MOST_CAUSES;
            return causes.stream()
                    .limit(MOST_CAUSES)
                    .collect(Collectors.joining("; ", "", more > 0 ? "; and " + more + " more" : ""));
        }
    }

    private final StagePlan plan;
    private final long inputRows;
    private final double[] expectedRows;
    private final Set<List<Object>> told = new HashSet<>();
    private final int plannedSlots;
    private int slots;
    private double slowness = 1;

    public Surprises(StagePlan plan, PlanOptions.Cluster cluster) {
        this.plan = plan;
        plannedSlots = cluster.slots();
        slots = plannedSlots;
        inputRows = plan.sources().stream().mapToLong(Source::rows).sum();
        expectedRows = plan.edges().stream().mapToDouble(Edge::rows).toArray();
    }

    /** What follows from the counts so far is no surprise when it comes. */
    public void expect(List<Edge> recounted) {
        Lists.filter(recounted, edge -> !told.contains(List.of(edge.id(), "rows")))
                .forEach(edge -> expectedRows[edge.id()] = (double) edge.rows());
    }

    /** Each is told once. */
    public News in(Made made, int slotsNow) {
        var readings = new Readings(plan, made);
        List<String> causes = new ArrayList<>();
        List<Integer> edges = new ArrayList<>();
        if (made.shortOfMemory() != null && told.add(List.of("memory"))) {
            causes.add(stage(made.shortOfMemory()) + " ran out of memory");
        }
        for (int id : made.multiplying()) {
            boolean isUnplanned = Made.MULTIPLIED_ROWS * Costs.PROBE_ROW_SECONDS
                    > plan.stages().get(id).taskSeconds();
            if (isUnplanned && told.add(List.of("multiplies", id))) {
                causes.add(stage(id) + " made millions of rows within one task");
            }
        }
        // A plan that was too short to change may turn out to be long, and then each further worker may tip the scales.
        boolean isSlower =
                made.slowness() >= TOO_MANY * (slotsNow > slots ? 1 : slowness) && slotsNow >= 2 * plannedSlots;
        if (slotsNow >= 2 * slots || isSlower) {
            slowness = made.slowness();
            causes.add("the slots have grown from " + (isSlower ? plannedSlots : slots) + " to " + slotsNow
                    + (slowness < TOO_MANY
                            ? ""
                            : ", and tasks take " + Math.round(slowness) + " times their estimate"));
            slots = slotsNow;
        }
        boolean isEarly = isEarly(made);
        for (Edge edge : plan.edges()) {
            if (readings.isKnown(edge) && causes.addAll(of(edge, readings, isEarly))) {
                edges.add(edge.id());
            }
        }
        return new News(Lists.distinct(causes), edges);
    }

    private List<String> of(Edge edge, Readings readings, boolean isEarly) {
        List<String> causes = new ArrayList<>(0);
        double rows = Math.max(1, readings.rows(edge));
        // Late in a run, a small edge that is smaller still saves less than the search takes from the leader.
        double muchMore = isEarly ? rows * TOO_MANY : Math.max(rows * FAR_OFF, FEW_ROWS);
        boolean isOff = DoubleStream.of((double) edge.rows(), expectedRows[edge.id()])
                .allMatch(expected -> rows > Math.max(1, expected) * (rows > FEW_ROWS ? TOO_MANY : FAR_OFF)
                        || (expected > muchMore && readings.isBounded(edge)));
        if (isOff && Math.max(rows, (double) inputRows) > FEW_ROWS) {
            expectedRows[edge.id()] = rows;
            told.add(List.of(edge.id(), "rows"));
            String verb = readings.isComplete(edge) ? "made" : "was making about";
            causes.add(say(edge, verb + " %,.0f rows, not %,d", readings.rows(edge), edge.rows()));
        }
        if (readings.isLopsided(edge) && told.add(List.of(edge.id(), "hot"))) {
            double percent = 100 * readings.heaviestShare(edge);
            causes.add(say(edge, "sent %.0f%% of its rows to one of %d partitions", percent, edge.partitions()));
        }
        if (readings.isWide(edge) && told.add(List.of(edge.id(), "wide"))) {
            long planned = edge.bytes() / Math.max(1, edge.rows());
            causes.add(say(edge, "made rows of %,.0f bytes, not %,d", readings.packedRowBytes(edge), planned));
        }
        return causes;
    }

    /** Whether most of the scans' work is still ahead. Fewer rows may then mean a sieve for them, or another order of joins. */
    private boolean isEarly(Made made) {
        return plan.stages().stream()
                        .filter(stage -> !stage.splits().isEmpty())
                        .mapToDouble(stage -> stage.taskSeconds()
                                * (stage.tasks() - 2 * made.finished().get(stage.id())))
                        .sum()
                > 0;
    }

    private String say(Edge edge, String format, double found, long expected) {
        return stage(edge.producer()) + " " + String.format(Locale.ROOT, format, found, expected);
    }

    private String stage(int id) {
        return "\"" + plan.stages().get(id).name() + "\"";
    }
}
