package reckon.planner.stage;

import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.ExprText;

/**
 * A partitioned join in which some keys, NULL among them, are too large for one task. A sample names those keys. Their
 * rows stay where they are, and the other side's rows for them are broadcast. All other rows are hashed as usual.
 */
final class HotJoin {
    enum Side {
        LEFT,
        RIGHT;

        <T> T pick(T left, T right) {
            return this == LEFT ? left : right;
        }

        Column column(Rel.JoinKey key) {
            return pick(key.left(), key.right());
        }

        Side other() {
            return pick(RIGHT, LEFT);
        }
    }

    private final Context context;
    private final Graph graph;
    private final Exchanges exchanges;
    private final Rel.Join join;
    private final List<Rel.JoinKey> keys;
    private final int partitions;

    HotJoin(Context context, Rel.Join join, List<Rel.JoinKey> keys, int partitions) {
        this.context = context;
        this.join = join;
        this.keys = keys;
        this.partitions = partitions;
        graph = context.graph();
        exchanges = context.exchanges();
    }

    /**
     * No task can tell that a broadcast row has no match at all. Without a condition none needs to: a key from the sample
     * has rows on the hot side.
     */
    static boolean canSpread(Rel.Join join, Side hot) {
        boolean keysDecide = join.condition().equals(Expr.Literal.TRUE);
        return switch (join.kind()) {
            case INNER -> true;
            case FULL -> keysDecide;
            case LEFT -> hot == Side.LEFT || keysDecide;
            case SEMI, ANTI, MARK, SINGLE -> hot == Side.LEFT;
        };
    }

    Placed place(Rows left, Rows right, Side hot) {
        Rows skewed = hot.pick(left, right);
        Rows other = hot.pick(right, left);
        List<Column> skewedKeys = Lists.map(keys, hot::column);
        double share = Math.min(0.9, context.estimator().hottestShare(hot.pick(join.left(), join.right()), skewedKeys));
        double rows = context.estimator().rows(join);

        Rows hotKeys = context.smallValues().at(hotKeys(skewed, skewedKeys), skewed);
        List<Rel.JoinKey> isHot = Build.sameGroup(skewedKeys, hotKeys.columns());
        Rows hotRows = graph.map(
                skewed, skewed.count() * share, part -> Build.join(Rel.JoinKind.SEMI, part, hotKeys.handle(), isHot));
        Rows coldRows = exchanges.hash(
                graph.map(
                        skewed,
                        skewed.count() * (1 - share),
                        part -> Build.join(Rel.JoinKind.ANTI, part, hotKeys.handle(), isHot)),
                skewedKeys,
                partitions);

        // These keys keep the join's own equality, so that rows with a NULL that matches nothing are not broadcast.
        List<Rel.JoinKey> matchesHot = IntStream.range(0, keys.size())
                .mapToObj(i -> new Rel.JoinKey(
                        hot.other().column(keys.get(i)),
                        hotKeys.columns().get(i),
                        keys.get(i).nullsEqual()))
                .toList();
        Rows hashed = exchanges.hash(other, Lists.map(keys, hot.other()::column), partitions);
        Rows partners = graph.map(
                hashed, partitions, part -> Build.join(Rel.JoinKind.SEMI, part, hotKeys.handle(), matchesHot));
        Rows rest = graph.map(hashed, part -> Build.join(Rel.JoinKind.ANTI, part, hotKeys.handle(), matchesHot));

        Rel everywhere = exchanges.broadcast(partners, hotRows.tasks()).handle();
        Rows hotResult = graph.map(hotRows, rows * share, part -> hotJoin(hot, part, everywhere));
        Node coldResult = graph.add(
                Joins.over(
                        join,
                        hot.pick(coldRows, rest).handle(),
                        hot.pick(rest, coldRows).handle()),
                rows * (1 - share));
        return new Placed(
                new Rows(Lists.join(List.of(coldResult), hotResult.parts())),
                "partitioned by " + ExprText.names(skewedKeys)
                        + ", but the rows of hot keys are joined where they are");
    }

    /** The keys that hold half a partition's share of a sample or more, under new ids. */
    private Rows hotKeys(Rows skewed, List<Column> columns) {
        List<Column> distinct = Lists.distinct(columns);
        Rows sample = context.sample(skewed, distinct, partitions);
        Column count = graph.column("rows", Type.BIGINT);
        Column total = graph.column("total", Type.HUGEINT);
        Expr isHot = Build.atMost(
                Build.cast(total.ref(), Type.BIGINT), Build.infix(count.ref(), "*", Expr.bigint(2L * partitions)));
        return graph.inOrderTo(
                "find hot keys of",
                () -> graph.map(sample, partitions, rows -> {
                    Rel counted = new Rel.Aggregate(rows, distinct, List.of(AggregateCall.of(count, "count_star")));
                    Rel withTotal = new Rel.Window(
                            counted,
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(WindowCall.of(total, "sum", count.ref())));
                    return Build.rename(new Rel.Filter(withTotal, isHot), columns, graph.copies(columns));
                }));
    }

    /** The hot rows are always the left side here, since the broadcast ones are held in memory. */
    private Rel hotJoin(Side hot, Rel hotRows, Rel partners) {
        Rel.JoinKind kind =
                join.kind() == Rel.JoinKind.FULL ? Rel.JoinKind.LEFT : hot.pick(join.kind(), Rel.JoinKind.INNER);
        List<Rel.JoinKey> facing = Lists.map(
                join.keys(), key -> new Rel.JoinKey(hot.column(key), hot.other().column(key), key.nullsEqual()));
        return new Rel.Join(kind, hotRows, partners, facing, join.condition(), join.mark());
    }
}
