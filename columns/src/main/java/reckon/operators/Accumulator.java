package reckon.operators;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Averages;
import reckon.columns.Batch;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.AggregateCall;
import reckon.plan.Average;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Statistic;
import reckon.plan.Type;

/** One aggregate call's state for each group. It meets only the rows that pass its filter and have no NULL argument. */
interface Accumulator {
    void reserve(int capacity);

    /** @param groups each row's group, below the capacity that was reserved */
    void add(Batch arguments, int[] groups);

    /** @param counts the rows that it has met, of each group from {@code from} on */
    Vector results(int from, long[] counts);

    long sizeInBytes();

    /** Empty for a call that is left to DuckDB. */
    static Optional<Supplier<Accumulator>> of(AggregateCall call) {
        List<Type> types = Lists.map(call.arguments(), Expr::type);
        Type result = call.result().type();
        if (!call.orderBy().isEmpty() || call.distinct()) {
            return FirstValues.of(call);
        }
        Optional<Statistic.Exact> exact = Statistic.Exact.of(call);
        if (exact.isPresent()) {
            return Optional.of(() -> new StatisticStates(exact.get()));
        }
        if (call.function().equals("count_star")) {
            return Optional.of(Count::new);
        }
        if (types.size() != 1) {
            return Optional.empty();
        }
        Type type = types.getFirst();
        return switch (call.function()) {
            case "count" -> when(type.children().isEmpty() && result.equals(Type.BIGINT), Count::new);
            case "sum" -> when(Sums.suits(type, result), () -> new Sums(result, null));
            case "count_if", "countif" ->
                when(type.equals(Type.BOOLEAN) && result.equals(Type.HUGEINT), () -> new Sums(result, null));
            case "avg", "mean" -> when(Average.is(call) && Averages.supports(type), () -> new Sums(Type.HUGEINT, type));
            case "min", "bool_and" -> Extremes.of(type, false).filter(_ -> result.equals(type));
            case "max", "bool_or" -> Extremes.of(type, true).filter(_ -> result.equals(type));
            default -> Optional.empty();
        };
    }

    /** The same, or one that grows with the rows of its groups, so that those must fit. */
    static Optional<Supplier<Accumulator>> ofHeld(AggregateCall call) {
        if (call.distinct() && call.function().equals("count") && call.orderBy().isEmpty()) {
            Type type = call.arguments().getFirst().type();
            return when(type.children().isEmpty(), () -> new DistinctCounts(type));
        }
        return of(call).or(() -> HeldQuantiles.of(call));
    }

    static Vector asColumn(int[] groups) {
        long[] values = new long[groups.length];
        for (int row = 0; row < values.length; row++) {
            values[row] = groups[row];
        }
        return new Longs(values, null);
    }

    private static Optional<Supplier<Accumulator>> when(boolean suits, Supplier<Accumulator> accumulator) {
        return Optional.of(accumulator).filter(_ -> suits);
    }

    static boolean @Nullable [] nullsOf(long[] counts) {
        return Vectors.nullsWhere(counts.length, i -> counts[i] == 0);
    }

    record Count() implements Accumulator {
        @Override
        public void reserve(int capacity) {}

        @Override
        public void add(Batch arguments, int[] groups) {}

        @Override
        public Vector results(int from, long[] counts) {
            return new Longs(counts, null);
        }

        @Override
        public long sizeInBytes() {
            return 0;
        }
    }
}
