package reckon.planner.stage;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.estimate.Costs;

/** Places joins: by broadcasting the right side, or by partitioning both, whichever is expected to take less time. */
final class Joins {
    /** Comparing two rows takes this part of the time that a row takes in a typical operator. */
    private static final double PAIRS_PER_ROW_OF_WORK = 20;

    /** How many times the other side's rows a side may have, and still be the one that is held in memory. */
    private static final double MOST_TURNED_BUILD = 4;

    private static final double MANY_MATCHES = 100;

    private final Context context;
    private final Graph graph;
    private final Exchanges exchanges;
    private final PlanOptions.Cluster cluster;

    Joins(Context context) {
        this.context = context;
        graph = context.graph();
        exchanges = context.exchanges();
        cluster = context.options().cluster();
    }

    Placed place(Rel.Join join, Rows unspread, Rows right) {
        double rows = context.estimator().rows(join);
        List<Rel.JoinKey> keys = partitionKeys(join);
        boolean canBroadcast = join.kind() != Rel.JoinKind.FULL;
        Rows left = canBroadcast ? spread(join, unspread, right, rows) : unspread;
        int partitions = context.sizing()
                .partitions(
                        Math.max(
                                context.sizing().hedged(left) + context.sizing().hedged(right), rows),
                        graph.bytes(left) + graph.bytes(right));
        if (keys.isEmpty()) {
            return canBroadcast
                    ? broadcast(join, left, right, rows)
                    : inOneTask(join, left, right, rows, "a full join without equal keys needs all rows at once");
        }
        if (left.tasks() == 1 && partitions <= 2) {
            return inOneTask(join, left, right, rows, "its inputs are small");
        }
        Partitioning partitioning = partitioning(join, keys, left, right, partitions);
        double broadcastSeconds = canBroadcast
                        && context.allows(Rule.BROADCAST_JOINS)
                        && context.sizing().fitsEveryTask(graph.bytes(right))
                ? broadcastSeconds(left, right, rows)
                : Double.POSITIVE_INFINITY;
        Optional<RangeJoin> ranged = inRanges(join, keys, left, right);
        if (ranged.isPresent() && (ranged.get().isInPlace() || rangeSeconds(ranged.get(), rows) < broadcastSeconds)) {
            return new Placed(
                    ranged.get().place(rows),
                    ranged.get().isInPlace()
                            ? "one side follows the ranges of the other already; only keys at a cut are sent"
                            : "one side follows the ranges of the other");
        }
        if (broadcastSeconds <= seconds(partitioning, join, left, right, rows)) {
            return broadcast(join, left, right, rows);
        }
        if (partitioning.hotSide() != null) {
            return new HotJoin(context, join, partitioning.keys(), partitioning.partitions())
                    .place(left, right, partitioning.hotSide());
        }
        return partitioned(join, partitioning, left, right, rows);
    }

    /** A join that makes far more rows than it reads has few keys or none, so hashing by them would not share its work. */
    private Rows spread(Rel.Join join, Rows left, Rows right, double rows) {
        if (join.keys().isEmpty()) {
            return exchanges.spreadFor(left, left.count() * right.count() / PAIRS_PER_ROW_OF_WORK);
        }
        boolean multiplies = rows > MANY_MATCHES * (left.count() + right.count());
        return multiplies
                        && context.allows(Rule.BROADCAST_JOINS)
                        && context.sizing().fitsEveryTask(graph.bytes(right))
                ? exchanges.spreadFor(left, rows)
                : left;
    }

    /** The sides of an inner join change places if only its right lies in ranges, and has no fewer rows to speak of. */
    private Optional<RangeJoin> inRanges(Rel.Join join, List<Rel.JoinKey> keys, Rows left, Rows right) {
        if (join.kind() == Rel.JoinKind.FULL
                || needsWitnesses(join)
                || !context.options().enabled(Rule.REUSE_PARTITIONING)) {
            return Optional.empty();
        }
        return RangeJoin.of(context, join, keys, left, right).or(() -> {
            List<Rel.JoinKey> facing = Lists.map(keys, Rel.JoinKey::swapped);
            Rel.Join turned = new Rel.Join(join.kind(), join.right(), join.left(), facing, join.condition(), null);
            return join.kind() == Rel.JoinKind.INNER && left.count() <= MOST_TURNED_BUILD * right.count()
                    ? RangeJoin.of(context, turned, facing, right, left)
                    : Optional.empty();
        });
    }

    /** @param hotSide the side with a key that is too large for one task, if any */
    private record Partitioning(
            List<Rel.JoinKey> keys,
            int partitions,
            boolean movesLeft,
            boolean movesRight,
            HotJoin.@Nullable Side hotSide) {}

    /**
     * One NULL on the right changes the mark of every row, so a mark join needs more than its own partition, unless NULL
     * matches NULL. With one plain key and no condition, {@link #withWitnesses} supplies what it needs.
     */
    private static List<Rel.JoinKey> partitionKeys(Rel.Join join) {
        return join.kind() == Rel.JoinKind.MARK && !needsWitnesses(join)
                ? Lists.filter(join.keys(), Rel.JoinKey::nullsEqual)
                : join.keys();
    }

    private static boolean needsWitnesses(Rel.Join join) {
        return join.kind() == Rel.JoinKind.MARK
                && join.keys().size() == 1
                && !join.keys().getFirst().nullsEqual()
                && join.condition().equals(Expr.Literal.TRUE);
    }

    private Partitioning partitioning(Rel.Join join, List<Rel.JoinKey> keys, Rows left, Rows right, int wanted) {
        Optional<List<Rel.JoinKey>> ofLeft = hashedOn(left, keys, Rel.JoinKey::left, wanted);
        Optional<List<Rel.JoinKey>> ofRight = hashedOn(right, keys, Rel.JoinKey::right, wanted);
        if (ofLeft.isPresent()) {
            boolean aligned = ofLeft.equals(ofRight) && left.tasks() == right.tasks();
            return new Partitioning(ofLeft.get(), left.tasks(), false, !aligned, null);
        }
        List<Column> leftKeys = Lists.map(keys, Rel.JoinKey::left);
        if (context.allows(Rule.SPREAD_HOT_JOIN_KEYS) && !needsWitnesses(join)) {
            for (HotJoin.Side side : HotJoin.Side.values()) {
                Rows rows = side.pick(left, right);
                int shares = (int) (wanted * rows.count() / (left.count() + right.count()));
                if (HotJoin.canSpread(join, side)
                        && context.grouping()
                                .isHot(side.pick(join.left(), join.right()), Lists.map(keys, side::column), shares)) {
                    return new Partitioning(keys, wanted, true, true, side);
                }
            }
        }
        if (ofRight.isPresent()) {
            return new Partitioning(ofRight.get(), right.tasks(), true, false, null);
        }
        List<Column> coarsest = context.grouping().coarsest(leftKeys, join, wanted);
        return new Partitioning(Lists.filter(keys, key -> coarsest.contains(key.left())), wanted, true, true, null);
    }

    /** The join's keys that a side is hashed on already, in the order hashed, if it has tasks enough for the join. */
    private Optional<List<Rel.JoinKey>> hashedOn(
            Rows side, List<Rel.JoinKey> keys, Function<Rel.JoinKey, Column> column, int wanted) {
        if (side.tasks() == 1
                || side.tasks() * 3 < wanted
                || side.ranged().isPresent()
                || !context.grouping().isGrouped(side, Lists.map(keys, column))) {
            return Optional.empty();
        }
        return side.only().layout().matching(keys, column);
    }

    /** A worker builds on a broadcast once, for all of its tasks. */
    private double broadcastSeconds(Rows left, Rows right, double rows) {
        double build = right.count() * Costs.BUILD_ROW_SECONDS + graph.bytes(right) / Speed.CODEC.assumed();
        return exchanges.broadcastSeconds(right, left.tasks()) + build + probeSeconds(left, rows, left.tasks());
    }

    private double rangeSeconds(RangeJoin join, double rows) {
        int tasks = join.left().tasks();
        return Costs.EXTRA_STAGE_SECONDS + moveSeconds(join.right(), tasks) + probeSeconds(join.left(), rows, tasks);
    }

    private double seconds(Partitioning partitioning, Rel.Join join, Rows left, Rows right, double rows) {
        int partitions = partitioning.partitions();
        double seconds = right.count() * Costs.BUILD_ROW_SECONDS / Math.min(partitions, cluster.slots())
                + probeSeconds(left, rows, partitions);
        if (partitioning.movesRight()) {
            seconds += moveSeconds(right, partitions);
        }
        if (partitioning.movesLeft()) {
            // Rows that lay well for a later step must be moved back for it.
            int moves = context.grouping().isUsefulLater(left, join) ? 2 : 1;
            seconds += moves * (moveSeconds(left, partitions) + Costs.STAGE_SECONDS);
        }
        // To part the hot keys from the rest, the rows are sampled, held back and then read twice.
        return partitioning.hotSide() == null ? seconds : seconds * 3 + 2 * Costs.EXTRA_STAGE_SECONDS;
    }

    private double probeSeconds(Rows left, double rows, int tasks) {
        return Math.max(left.count(), rows) * Costs.PROBE_ROW_SECONDS / Math.min(tasks, cluster.slots());
    }

    private double moveSeconds(Rows rows, int partitions) {
        double bytes = graph.bytes(rows);
        double wire = Costs.wireBytes(new Edge.Routing.Hash(List.of()), bytes, partitions, cluster);
        double work = wire / Speed.LINK.assumed()
                + 2 * bytes / Speed.CODEC.assumed()
                + Costs.BLOCK_SECONDS * rows.tasks() * partitions;
        return work / Math.min(Math.min(rows.tasks(), partitions), cluster.slots());
    }

    private Placed inOneTask(Rel.Join join, Rows left, Rows right, double rows, String reason) {
        Rel all = exchanges.gather(right).handle();
        return new Placed(
                graph.map(exchanges.gather(left), rows, part -> over(join, part, all)), "in one task: " + reason);
    }

    private Placed broadcast(Rel.Join join, Rows left, Rows right, double rows) {
        if (left.tasks() == 1) {
            return inOneTask(join, left, right, rows, "its left side is small");
        }
        Rel all = context.smallValues().at(withoutRepeats(join, right), left).handle();
        return new Placed(
                graph.map(left, rows, part -> over(join, part, all)), "its right side is sent to every worker");
    }

    private Placed partitioned(Rel.Join join, Partitioning partitioning, Rows left, Rows right, double rows) {
        int partitions = partitioning.partitions();
        Rows probe = partitioning.movesLeft()
                ? exchanges.hash(left, Lists.map(partitioning.keys(), Rel.JoinKey::left), partitions)
                : left;
        Rows build = partitioning.movesRight()
                ? exchanges.hash(
                        withoutRepeats(join, right), Lists.map(partitioning.keys(), Rel.JoinKey::right), partitions)
                : right;
        Rows joined = needsWitnesses(join) && partitions > 1
                ? withWitnesses(join, probe, build, right)
                : Rows.of(graph.add(over(join, probe.handle(), build.handle()), rows));
        return Placed.after(left, probe, joined, "its inputs are small");
    }

    /** Where only the existence of a match matters, each task sends each of its rows once. */
    private Rows withoutRepeats(Rel.Join join, Rows right) {
        boolean testsExistence = join.kind() == Rel.JoinKind.SEMI
                || join.kind() == Rel.JoinKind.ANTI
                || join.kind() == Rel.JoinKind.MARK;
        if (!testsExistence
                || !context.allows(Rule.COMBINE_EARLY)
                || join.keys().isEmpty()) {
            return right;
        }
        // A condition could tell apart values that are equal as keys, such as 0.0 and -0.0.
        if (!join.condition().equals(Expr.Literal.TRUE)) {
            return right;
        }
        List<Column> keys = Lists.distinct(join.rightKeys());
        double left = Context.rowsAfterCombining(right, context.estimator().distinct(join.right(), keys));
        return left * 2 <= right.count() || context.grouping().isHot(join.right(), keys, right.tasks())
                ? graph.map(right, left, part -> new Rel.Aggregate(part, keys, List.of()))
                : right;
    }

    /**
     * {@code x IN (...)} is NULL if the list has a NULL, or if x is NULL and the list is not empty. So every task also gets
     * one NULL and one value of the right side, if it has them. Repeating rows of the list changes no mark.
     */
    private Rows withWitnesses(Rel.Join join, Rows probe, Rows build, Rows right) {
        Rel.JoinKey pair = join.keys().getFirst();
        Column key = pair.right();
        Column isNull = graph.column("is_null", Type.BOOLEAN);
        List<Column> made = graph.copies(List.of(key, key));
        Rows flagged = graph.map(
                right, part -> Rel.Project.extend(part, List.of(new Assignment(isNull, new Expr.IsNull(key.ref())))));
        Rows witnesses = new Aggregates(context)
                .summarise(
                        flagged,
                        List.of(isNull),
                        List.of(AggregateCall.of(made.getFirst(), "min", key.ref())),
                        2,
                        2.0 * right.tasks());
        Rel everywhere = context.smallValues()
                .at(graph.map(witnesses, all -> Rel.Project.keep(all, made.subList(0, 1))), probe)
                .handle();
        Node list = graph.add(
                new Rel.Union(List.of(Rel.Project.keep(build.handle(), List.of(key)), everywhere), made.subList(1, 2)),
                build.count());
        List<Rel.JoinKey> keys = List.of(new Rel.JoinKey(pair.left(), made.getLast(), false));
        return graph.map(
                probe, part -> new Rel.Join(join.kind(), part, list.handle(), keys, join.condition(), join.mark()));
    }

    static Rel.Join over(Rel.Join join, Rel left, Rel right) {
        return new Rel.Join(join.kind(), left, right, join.keys(), join.condition(), join.mark());
    }
}
