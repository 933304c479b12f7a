package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.Batches;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.SortKey;
import reckon.plan.Type;

/**
 * {@code first}, {@code arg_max} and their kin, with an order that is total. It collects rows, and from time to time drops
 * all but the first of each group.
 */
final class FirstValues implements Accumulator {
    private static final Pattern BY_ARGUMENT = Pattern.compile("arg_?(min|max)|(min|max)_by");
    private static final Set<String> KEEP_NULLS = Set.of("first", "last", "arbitrary");
    private static final long LEAST_BYTES = 1 << 20;

    private final Type type;
    private final Ordering ordering;
    private final int direction;
    /** The arguments, the sort keys, and the group. */
    private final BatchBuffer rows = new BatchBuffer();

    private int[] rowOfGroup = {};
    private long judgedBytes;
    /** Null while some rows are not judged. */
    private @Nullable Vector winners;

    private FirstValues(AggregateCall call) {
        type = call.result().type();
        direction = call.function().equals("last") ? -1 : 1;
        List<Expr> values = Arguments.valuesOf(call);
        List<Column> layout = IntStream.range(0, values.size())
                .mapToObj(i -> new Column(i, "value", values.get(i).type()))
                .toList();
        List<SortKey> order = new ArrayList<>();
        if (call.arguments().size() == 2) {
            order.add(new SortKey(layout.get(1), call.function().contains("max"), false));
        }
        for (int i = 0; i < call.orderBy().size(); i++) {
            SortKey key = call.orderBy().get(i);
            order.add(new SortKey(layout.get(call.arguments().size() + i), key.descending(), key.nullsFirst()));
        }
        ordering = new Ordering(order, layout);
    }

    static Optional<Supplier<Accumulator>> of(AggregateCall call) {
        int arguments = BY_ARGUMENT.matcher(call.function()).matches()
                ? 2
                : keepsNulls(call) || call.function().equals("any_value") ? 1 : -1;
        boolean suits = call.arguments().size() == arguments
                && !call.distinct()
                && call.arguments().getFirst().type().equals(call.result().type())
                && Arguments.valuesOf(call).stream()
                        .map(Expr::type)
                        .allMatch(type -> type.children().isEmpty() && type.kind() != Type.Kind.INTERVAL);
        return suits ? Optional.of(() -> new FirstValues(call)) : Optional.empty();
    }

    static boolean keepsNulls(AggregateCall call) {
        return KEEP_NULLS.contains(call.function());
    }

    @Override
    public void reserve(int capacity) {
        rowOfGroup = new int[capacity];
    }

    @Override
    public void add(Batch arguments, int[] groups) {
        List<Vector> kept =
                new ArrayList<>(Lists.map(arguments.vectors(), vector -> Scratch.keep(vector, groups.length)));
        kept.add(Accumulator.asColumn(groups));
        rows.add(new Batch(groups.length, kept));
        if (rows.bytes() > 2 * judgedBytes + LEAST_BYTES) {
            judge();
        }
        winners = null;
    }

    private Vector judge() {
        Arrays.fill(rowOfGroup, -1);
        if (rows.rows() == 0) {
            return Vectors.nulls(type, 1);
        }
        Batch all = rows.take();
        Vector[] keys = ordering.keysOf(all);
        long[] groups = ((Longs) all.vectors().getLast()).values();
        for (int row = 0; row < all.rows(); row++) {
            int best = rowOfGroup[(int) groups[row]];
            if (best < 0 || direction * ordering.compare(keys, row, keys, best, 0, keys.length) < 0) {
                rowOfGroup[(int) groups[row]] = row;
            }
        }
        int[] kept = Arrays.stream(rowOfGroup).filter(row -> row >= 0).toArray();
        for (int i = 0; i < kept.length; i++) {
            rowOfGroup[(int) groups[kept[i]]] = i;
        }
        Batch firsts = Batches.gather(all, kept, kept.length);
        rows.add(firsts);
        judgedBytes = rows.bytes();
        return firsts.vector(0);
    }

    @Override
    public Vector results(int from, long[] counts) {
        winners = winners == null ? judge() : winners;
        return Vectors.gatherOrNull(winners, Arrays.copyOfRange(rowOfGroup, from, from + counts.length), counts.length);
    }

    /** It allows for the rows that the same groups can still collect. */
    @Override
    public long sizeInBytes() {
        return Math.max(rows.bytes(), 2 * judgedBytes) + (long) Integer.BYTES * rowOfGroup.length;
    }
}
