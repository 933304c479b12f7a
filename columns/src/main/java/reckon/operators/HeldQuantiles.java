package reckon.operators;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Expressions;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.AggregateCall;
import reckon.plan.Expr;
import reckon.plan.Type;

/** {@code median} and {@code quantile_cont} of integers and DOUBLE. It holds all values, and selects among each group's. */
final class HeldQuantiles implements Accumulator {
    private static final Set<Type.Kind> KINDS =
            Set.of(Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.DOUBLE);
    private static final int MOST_SORTED = 32;

    private record Part(long[] ranks, int[] groups) {}

    private final boolean isFloating;
    private final double fraction;
    private final Queue<Part> parts = new ArrayDeque<>();
    private int[] ends = {};
    private int rows;
    /** By group, once all have come. */
    private long @Nullable [] ranks;

    private HeldQuantiles(boolean isFloating, double fraction) {
        this.isFloating = isFloating;
        this.fraction = fraction;
    }

    static Optional<Supplier<Accumulator>> of(AggregateCall call) {
        List<Expr> arguments = call.arguments();
        Optional<Double> fraction = switch (call.function() + "/" + arguments.size()) {
            case "median/1" -> Optional.of(0.5);
            case "quantile_cont/2" ->
                Expressions.constant(arguments.getLast().castTo(Type.DOUBLE))
                        .map(row -> Double.longBitsToDouble(((Longs) row).values()[0]));
            default -> Optional.empty();
        };
        return fraction.filter(share -> share > 0
                        && share <= 1
                        && !call.distinct()
                        && call.orderBy().isEmpty())
                .filter(_ -> KINDS.contains(arguments.getFirst().type().kind())
                        && call.result().type().equals(Type.DOUBLE))
                .map(share ->
                        () -> new HeldQuantiles(arguments.getFirst().type().isFloatingPoint(), share));
    }

    @Override
    public void reserve(int capacity) {
        ends = Arrays.copyOf(ends, capacity + 1);
    }

    @Override
    public void add(Batch arguments, int[] groups) {
        long[] values = ((Longs) arguments.vector(0)).values();
        parts.add(new Part(
                isFloating
                        ? Extremes.ranksOfDoubles(values, groups.length, true)
                        : Arrays.copyOf(values, groups.length),
                groups));
        rows = Vectors.arrayLength((long) rows + groups.length);
        for (int group : groups) {
            ends[group + 1]++;
        }
    }

    private long[] byGroup() {
        long[] all = new long[rows];
        for (int group = 1; group < ends.length; group++) {
            ends[group] += ends[group - 1];
        }
        for (Part part = parts.poll(); part != null; part = parts.poll()) {
            for (int row = 0; row < part.groups().length; row++) {
                all[ends[part.groups()[row]]++] = part.ranks()[row];
            }
        }
        return all;
    }

    @Override
    public Vector results(int from, long[] counts) {
        long[] all = ranks == null ? byGroup() : ranks;
        ranks = all;
        return StatisticStates.doubles(
                counts.length,
                i -> counts[i] == 0 ? null : quantile(all, ends[from + i] - (int) counts[i], ends[from + i]));
    }

    private double quantile(long[] all, int from, int to) {
        double position = (to - from - 1) * fraction;
        int at = from + (int) position;
        double weight = position - Math.floor(position);
        select(all, from, to, at);
        double result = valueOf(all[at]);
        if (weight > 0) {
            result = result * (1 - weight)
                    + valueOf(Arrays.stream(all, at + 1, to).min().orElseThrow()) * weight;
        }
        if (!isFloating || (result != 0 && !Double.isNaN(result))) {
            return result;
        }
        // A zero or NaN is negative only if all that occur are.
        long positive = result == 0 ? 0 : Long.MAX_VALUE;
        return valueOf(Arrays.stream(all, from, to)
                .filter(rank -> rank == positive || rank == positive - 1)
                .max()
                .orElse(positive));
    }

    private double valueOf(long rank) {
        return isFloating ? Double.longBitsToDouble(Extremes.doubleOfRank(rank, true)) : (double) rank;
    }

    /** Moves to a position the value that sorting would, with none greater before it and none less after it. */
    private static void select(long[] values, int first, int end, int position) {
        int from = first;
        int to = end;
        while (to - from > MOST_SORTED) {
            long pivot = values[from + Math.floorMod(Hashes.mix((long) from << Integer.SIZE | to), to - from)];
            int less = pivot == Long.MIN_VALUE ? from : moveAhead(values, from, to, pivot - 1);
            if (position < less) {
                to = less;
            } else {
                from = less > from ? less : moveAhead(values, from, to, pivot);
                if (position < from) {
                    return;
                }
            }
        }
        Arrays.sort(values, from, to);
    }

    /** Moves the values up to a limit to the front, without a branch, and returns their end. */
    private static int moveAhead(long[] values, int from, int to, long limit) {
        int end = from;
        for (int i = from; i < to; i++) {
            long value = values[i];
            long difference = limit - value;
            values[i] = values[end];
            values[end] = value;
            end += (int) (~(difference ^ ((limit ^ value) & (difference ^ limit))) >>> 63);
        }
        return end;
    }

    @Override
    public long sizeInBytes() {
        return (2L * Long.BYTES + Integer.BYTES) * rows + (long) Integer.BYTES * ends.length;
    }
}
