package reckon.planner.stage;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.estimate.Costs;

/**
 * Brings the rows of each key together where the files are already clustered by one of its columns, as by an id that rises
 * with time. Its values are cut into buckets, and only the rows of buckets that several tasks have met are moved.
 *
 * <pre>
 * rows -> each task's buckets -> those of two tasks or more -> to every worker
 * rows of other buckets -> stay where they are
 * rows of those buckets -> exchange by key
 * </pre>
 *
 * The sample only suggests it. If it misled, all buckets are shared, and all rows move as they would have. Rows that
 * stay cannot be cut finer than their scan, so they stay only if its tasks have the memory.
 */
record Clusters(Context context, Column key, long width) {
    /** A task shares those at the ends of its files. */
    private static final int BUCKETS_PER_TASK = 128;

    private static final double SHARED_BUCKETS_PER_TASK = 4;

    /** What it takes to send a row and to find its group again, beyond keeping it on its worker. */
    private static final double MOVED_ROW_SECONDS = 100e-9;

    private static final int MORE_WAITS = 4;

    /** @param rows those of the operator, or a summary of them that each task has made */
    static Optional<Clusters> of(Context context, Rel operator, Rows rows, List<Column> keys) {
        PlanOptions options = context.options();
        boolean pays = options.rowsPerTask() > 0
                || rows.count() * MOVED_ROW_SECONDS / options.cluster().slots()
                        > MORE_WAITS * Costs.waitSeconds(options.cluster());
        if (!options.enabled(Rule.REUSE_PARTITIONING) || rows.parts().size() > 1 || rows.tasks() == 1) {
            return Optional.empty();
        }
        double buckets = (double) BUCKETS_PER_TASK * rows.tasks();
        return keys.stream()
                .filter(key -> key.type().equals(Type.BIGINT) || key.type().equals(Type.INTEGER))
                .flatMap(key -> scanOf(rows.only()).stream()
                        .flatMapToDouble(
                                scan -> context.estimator().clusteredSpan(operator, key, scan.source()).stream())
                        .filter(span -> span >= buckets)
                        .mapToObj(span -> new Clusters(context, key, (long) (span / buckets))))
                .findFirst()
                // Last, since a revision has only the answers that the first plan asked for.
                .filter(_ -> pays && context.exchanges().fitTheirTasks(rows));
    }

    /** Empty if the rows have been moved since. */
    private static Optional<Rel.Scan> scanOf(Node node) {
        if (node.work() instanceof Node.Work.Operator(Rel.Scan scan)) {
            return Optional.of(scan);
        }
        return node.isExchange() || node.inputs().isEmpty()
                ? Optional.empty()
                : scanOf(node.inputs().getFirst());
    }

    /** In two parts, which have no key in common. */
    Rows regroup(Rows rows, List<Column> keys) {
        Graph graph = context.graph();
        Column bucket = graph.column("bucket", Type.BIGINT);
        Expr value = Build.infix(Build.cast(key.ref(), Type.BIGINT), "//", Expr.bigint(width));
        Rows marked = graph.map(rows, part -> Rel.Project.extend(part, List.of(new Assignment(bucket, value))));
        Rows shared = context.smallValues().at(graph.inOrderTo("route", () -> sharedAmong(marked, bucket)), marked);
        List<Rel.JoinKey> same = Build.sameGroup(List.of(bucket), shared.columns());
        BiFunction<Rel.JoinKind, Double, Rows> some = (kind, share) -> graph.map(
                marked,
                share * rows.count(),
                part -> Rel.Project.keep(Build.join(kind, part, shared.handle(), same), rows.columns()));
        double moving = SHARED_BUCKETS_PER_TASK / BUCKETS_PER_TASK;
        // As many partitions as all rows would need, in case they come.
        Rows moved = context.exchanges()
                .hash(
                        some.apply(Rel.JoinKind.SEMI, moving),
                        keys,
                        context.exchanges().partitions(rows));
        return new Rows(List.of(some.apply(Rel.JoinKind.ANTI, 1 - moving).only(), moved.only()));
    }

    private Rows sharedAmong(Rows marked, Column bucket) {
        Graph graph = context.graph();
        List<Column> buckets = List.of(bucket);
        Rows met = graph.map(
                marked,
                (double) BUCKETS_PER_TASK * marked.tasks(),
                part -> new Rel.Aggregate(part, buckets, List.of()));
        Column tasks = graph.column("tasks", Type.BIGINT);
        return graph.map(
                context.exchanges().hash(met, buckets, context.exchanges().partitions(met)),
                SHARED_BUCKETS_PER_TASK * marked.tasks(),
                all -> {
                    Rel counted = new Rel.Aggregate(all, buckets, List.of(AggregateCall.of(tasks, "count_star")));
                    return Build.rename(
                            new Rel.Filter(counted, Build.atMost(Expr.bigint(2), tasks.ref())),
                            buckets,
                            graph.copies(buckets));
                });
    }

    String how() {
        return "its files are clustered by " + key.name() + "; only keys that several tasks may have are sent";
    }
}
