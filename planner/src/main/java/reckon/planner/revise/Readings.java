package reckon.planner.revise;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.revise.Made;
import reckon.planner.Counts;
import reckon.planner.estimate.Estimator;
import reckon.planner.stage.Gauges;

/** What the finished tasks say of all the rows that each edge will carry. */
record Readings(StagePlan plan, Made made) {
    /** In shares of one partition. Hashing alone is less uneven. */
    private static final double HOT_PARTITION = 3;

    private static final int LEAST_HOT_ROWS = 250_000;

    /** Pages are a fraction of the plain size, so rows that take more than it are far wider than was thought. */
    private static final double WIDE_ROWS = 2;

    private static final int LEAST_WIDE_BYTES = 16 << 20;

    /** The rows of all tasks, if the rest are like the finished ones. */
    double rows(Edge edge) {
        return (double) flow(edge).rows() / doneShare(edge);
    }

    boolean isKnown(Edge edge) {
        return made.finished().get(edge.producer()) > 0;
    }

    boolean isComplete(Edge edge) {
        return doneShare(edge) == 1;
    }

    /**
     * Whether the unfinished tasks cannot be expected to make far more. Hashed partitions are alike, and the first tasks of a
     * scan lie all over its files. But ranges are in order, and the rows that pass a filter may all be in the last of them.
     */
    boolean isBounded(Edge edge) {
        Stage stage = plan.stages().get(edge.producer());
        return isComplete(edge)
                || (made.firstAreDone().get(stage.id())
                        && flow(edge).rows() > 0
                        && stage.receives().stream()
                                .noneMatch(input -> plan.edges().get(input).routing() instanceof Edge.Routing.Direct));
    }

    double heaviestShare(Edge edge) {
        // A task behind an exchange has only some of the keys, so where its rows went says nothing of the others'.
        boolean isTypical = !plan.stages().get(edge.producer()).splits().isEmpty();
        return (double) flow(edge).heaviestRows()
                / Math.max(1, isTypical ? (double) flow(edge).rows() : rows(edge));
    }

    boolean isLopsided(Edge edge) {
        return edge.routing() instanceof Edge.Routing.Hash
                && heaviestShare(edge) * edge.partitions() > HOT_PARTITION
                && heaviestShare(edge) * rows(edge) > LEAST_HOT_ROWS;
    }

    double packedRowBytes(Edge edge) {
        return (double) flow(edge).bytes() / (double) Math.max(1, flow(edge).rows());
    }

    boolean isWide(Edge edge) {
        return packedRowBytes(edge) * (double) Math.max(1, edge.rows()) > WIDE_ROWS * (double) edge.bytes()
                && packedRowBytes(edge) * rows(edge) > LEAST_WIDE_BYTES;
    }

    /** @param estimator the one that the plan was made with */
    Counts addedTo(Counts earlier, List<Gauges.Gauge> gauges, Estimator estimator) {
        Counts counts = earlier.copy();
        for (Gauges.Gauge gauge : gauges) {
            if (gauge.edges().stream().anyMatch(this::isKnown)) {
                read(gauge, estimator, counts);
            }
        }
        return counts;
    }

    private void read(Gauges.Gauge gauge, Estimator estimator, Counts counts) {
        List<Edge> edges = gauge.edges();
        double rows =
                edges.stream().filter(this::isKnown).mapToDouble(this::rows).sum();
        double most = edges.stream().allMatch(this::isBounded) ? rows : Double.MAX_VALUE;
        Rel operator = gauge.operator();
        long signature = estimator.signature(operator);
        List<Column> keys = gauge.combinedBy();
        if (keys != null) {
            int tasks = edges.stream()
                    .mapToInt(edge -> plan.stages().get(edge.producer()).tasks())
                    .sum();
            // Every task may have met every group. Too many are the cheaper mistake.
            counts.rows()
                    .merge(
                            estimator.signature(operator, keys),
                            new Counts.Range(rows / tasks, rows, most),
                            Counts.Range::and);
            counts.rows().merge(signature, new Counts.Range(rows, rows, Double.MAX_VALUE), Counts.Range::and);
            return;
        }
        counts.rows().put(signature, new Counts.Range(rows, rows, most));
        var _ = raiseBelow(operator, rows, estimator, counts);
        if (operator instanceof Rel.Join join
                && join.kind() == Rel.JoinKind.INNER
                && estimator.mostRows(join.left()) == estimator.rows(join.left())
                && (most == rows || rows > estimator.rows(join))) {
            counts.matches().put(estimator.sideSignature(join, join.right()), rows / estimator.rows(join.left()));
        }
        for (Edge edge : edges) {
            List<Column> hashed = edge.routing().columns();
            if (isLopsided(edge) && operator.columns().containsAll(hashed)) {
                counts.hottestShares()
                        .put(estimator.signature(operator, hashed), heaviestShare(edge) * rows(edge) / rows);
            }
            if (isWide(edge)) {
                counts.rowBytes().put(estimator.rowSignature(operator), packedRowBytes(edge));
            }
        }
    }

    /**
     * The rows that came out of an operator went into it first. Without that, the next plan would trust the very estimate that
     * caused the surprise.
     *
     * @return the rows of the scan or step at the bottom, than which no filter on the way has more
     */
    private static double raiseBelow(Rel operator, double rows, Estimator estimator, Counts counts) {
        double rowsEach = switch (operator) {
            case Rel.Filter _, Rel.Project _, Rel.Sieve _ -> 1;
            case Rel.Join join
            when !join.keys().isEmpty() && join.kind() != Rel.JoinKind.FULL ->
                estimator.rows(join.right()) / estimator.distinct(join.right(), join.rightKeys());
            default -> 0;
        };
        if (rowsEach == 0) {
            return estimator.rows(operator);
        }
        double most = raiseBelow(operator.inputs().getFirst(), rows / rowsEach, estimator, counts);
        double least = Math.min(rows, most);
        if (operator instanceof Rel.Filter && least > estimator.rows(operator)) {
            counts.rows()
                    .putIfAbsent(
                            estimator.signature(operator),
                            new Counts.Range(least, Math.sqrt(least * most), Double.MAX_VALUE));
        }
        return most;
    }

    private double doneShare(Edge edge) {
        return (double) made.finished().get(edge.producer())
                / plan.stages().get(edge.producer()).tasks();
    }

    private Made.Flow flow(Edge edge) {
        return made.edges().get(edge.id());
    }
}
