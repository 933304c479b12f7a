package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.HashSlots;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.cost.Footprint;

/** DISTINCT, and the aggregates that have an {@link Accumulator}, by key. */
public final class Aggregation {
    private static final int BATCH_ROWS = 1 << 14;

    /** Of the keys' texts. A larger array would take a whole region of a small heap. */
    private static final long BATCH_BYTES = 3 << 17;

    /** All calls share the count of a group's rows, until they first skip one. */
    private static final class Work {
        final Arguments arguments;
        final Accumulator accumulator;
        long @Nullable [] ownCounts;

        Work(AggregateCall call, List<Column> layout) {
            arguments = Arguments.of(call, layout).orElseThrow();
            accumulator = Accumulator.ofHeld(call).orElseThrow().get();
        }

        void reserve(int capacity) {
            accumulator.reserve(capacity);
            ownCounts = ownCounts == null ? null : Arrays.copyOf(ownCounts, capacity);
        }

        /** @param rowCounts without these rows */
        void add(Batch batch, int[] numbers, long[] rowCounts) {
            Batch values = arguments.of(batch);
            boolean[] skipped = arguments.skipped(batch, values);
            int[] groups = numbers;
            if (skipped != null) {
                ownCounts = ownCounts == null ? rowCounts.clone() : ownCounts;
                int[] rows = new int[numbers.length];
                groups = new int[listOthers(skipped, rows)];
                for (int i = 0; i < groups.length; i++) {
                    groups[i] = numbers[rows[i]];
                }
                values = Deferred.select(values, rows, groups.length);
            }
            if (ownCounts != null) {
                count(groups, ownCounts);
            }
            accumulator.add(values, groups);
        }

        private static int listOthers(boolean[] skipped, int[] rows) {
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                rows[count] = row;
                count += 1 - Vectors.bit(skipped[row]);
            }
            return count;
        }

        Vector results(int from, int to, long[] rowCounts) {
            return accumulator.results(from, Arrays.copyOfRange(ownCounts == null ? rowCounts : ownCounts, from, to));
        }
    }

    private final int[] keyPositions;
    private final Groups groups;
    private final List<Work> works;
    /** Calls that differ only in their result's name are computed once. */
    private final int[] workOfCall;

    private long[] rowCounts = {};

    /** For batches that have the layout's columns. It must {@link #supports support} the operator. */
    public Aggregation(Rel.Aggregate rel, List<Column> layout) {
        keyPositions = Batches.positions(rel.keys(), layout);
        groups = new Groups(Lists.map(rel.keys(), Column::type));
        List<AggregateCall> unnamed = Lists.map(rel.calls(), Aggregation::unnamed);
        List<AggregateCall> distinct = Lists.distinct(unnamed);
        works = Lists.map(distinct, call -> new Work(call, layout));
        workOfCall = unnamed.stream().mapToInt(distinct::indexOf).toArray();
        reserve();
    }

    private static AggregateCall unnamed(AggregateCall call) {
        Column result = new Column(-1, "", call.result().type());
        return call.over(column -> column, result);
    }

    /** Keys that can be equal and yet differ, as 0.0 and -0.0, are left to DuckDB. */
    public static boolean supports(Rel.Aggregate rel) {
        return rel.calls().stream().allMatch(call -> Accumulator.of(call).isPresent()) && supportsHeld(rel);
    }

    /** The same for rows that all fit in memory, so that calls may keep their values. */
    public static boolean supportsHeld(Rel.Aggregate rel) {
        return rel.keys().stream().map(Column::type).allMatch(Aggregation::isPlainKey)
                && rel.calls().stream().allMatch(Aggregation::supports);
    }

    private static boolean isPlainKey(Type type) {
        return type.children().isEmpty() && !type.hidesDifferences();
    }

    private static boolean supports(AggregateCall call) {
        return Accumulator.ofHeld(call).isPresent()
                && Arguments.of(call, call.reads()).isPresent();
    }

    /** The input's columns that it needs. */
    public static List<Column> reads(Rel.Aggregate rel) {
        return Lists.distinct(
                Stream.concat(rel.keys().stream(), rel.calls().stream().flatMap(call -> call.reads().stream()))
                        .toList());
    }

    public void add(Batch batch) {
        accumulate(batch, groups.numbersOf(Batches.pick(batch, keyPositions), true));
    }

    /** Takes the rows of the groups that it has, and gives back the others. From then on {@link #add} is not allowed. */
    public Batch addToKnownGroups(Batch batch) {
        int[] numbers = groups.numbersOf(Batches.pick(batch, keyPositions), false);
        int[] known = new int[numbers.length];
        int[] others = new int[numbers.length];
        int count = 0;
        for (int row = 0; row < numbers.length; row++) {
            int number = numbers[row];
            known[count] = row;
            others[row - count] = row;
            numbers[count] = number;
            count += 1 - (number >>> 31);
        }
        accumulate(Deferred.select(batch, known, count), Arrays.copyOf(numbers, count));
        return Batches.keep(batch, others, numbers.length - count);
    }

    private void accumulate(Batch batch, int[] numbers) {
        reserve();
        works.forEach(work -> work.add(batch, numbers, rowCounts));
        count(numbers, rowCounts);
    }

    private static void count(int[] numbers, long[] counts) {
        for (int group : numbers) {
            counts[group]++;
        }
    }

    private void reserve() {
        if (rowCounts.length < groups.capacity()) {
            rowCounts = Arrays.copyOf(rowCounts, groups.capacity());
            works.forEach(work -> work.reserve(rowCounts.length));
        }
    }

    public long sizeInBytes() {
        return groups.sizeInBytes()
                + (long) Long.BYTES * rowCounts.length
                + works.stream()
                        .mapToLong(work -> work.accumulator.sizeInBytes()
                                + (work.ownCounts == null ? 0 : (long) Long.BYTES * rowCounts.length))
                        .sum();
    }

    /** About the most that it takes while it adds so many rows. Its arrays double in turn, and the keys' texts stay where they are. */
    public long neededBytes(int rows) {
        long textBytes = groups.textBytes();
        long bytes = sizeInBytes() - textBytes;
        long wanted = (long) groups.size() + rows;
        return textBytes
                + (keyPositions.length == 0 || wanted <= groups.capacity()
                        ? bytes * 3 / 2
                        : Math.max(
                                (long) (Footprint.GROWING_TABLE * (double) bytes),
                                bytes / Math.max(groups.capacity(), HashSlots.PREFETCHED_ROWS) * wanted));
    }

    /** The keys, then the results. */
    public BatchStream finish() {
        int batchRows = Math.clamp(BATCH_BYTES * groups.size() / Math.max(1, groups.textBytes()), 1, BATCH_ROWS);
        return new BatchStream() {
            private int from;

            @Override
            public @Nullable Batch next() {
                int to = Math.min(groups.size(), from + batchRows);
                Batch batch = from == to ? null : results(from, to);
                from = to;
                return batch;
            }
        };
    }

    private Batch results(int from, int to) {
        List<Vector> vectors = new ArrayList<>(groups.keys(from, to));
        for (int work : workOfCall) {
            vectors.add(works.get(work).results(from, to, rowCounts));
        }
        return new Batch(to - from, vectors);
    }
}
