package reckon.sample;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import reckon.input.Parallel;
import reckon.input.format.Sample;
import reckon.plan.Expr;
import reckon.plan.Source;
import reckon.planner.Statistics;

/**
 * Statistics from a fixed sample of each source, so the same input always gets the same plan. Each expression is
 * evaluated once, and the many combinations that the planner asks about are counted here. Used by one thread.
 */
public final class SampledStatistics implements Statistics, AutoCloseable {
    private record KeyQuestion(int source, List<SampleTable.Hashed> columns, BitSet rows) {}

    private static final int SOURCES_AT_ONCE = 8;

    private final List<SampleTable> tables;
    private final Runnable release;
    private final Map<KeyQuestion, KeySample> answers = new HashMap<>();

    private SampledStatistics(List<Source> sources, Function<Source, SampleTable> sample, Runnable release) {
        this.tables = Parallel.map(sources, SOURCES_AT_ONCE, sample);
        this.release = release;
    }

    /** The tables stay the caller's to close. */
    public static SampledStatistics of(List<Source> sources, Function<Source, SampleTable> sample) {
        return new SampledStatistics(sources, sample, () -> {});
    }

    /** @param sample as for {@link SampleTables} */
    public static SampledStatistics open(List<Source> sources, Function<Source, List<Sample>> sample) {
        SampleTables tables = new SampleTables(sample);
        try {
            return new SampledStatistics(sources, tables::of, tables::close);
        } catch (RuntimeException e) {
            tables.close();
            throw e;
        }
    }

    @Override
    public OptionalDouble selectivity(int source, Expr predicate) {
        return tables.get(source).selectivity(predicate);
    }

    @Override
    public Optional<KeySample> keys(int source, List<Expr> keys, Expr predicate) {
        SampleTable table = tables.get(source);
        List<SampleTable.Hashed> columns =
                keys.stream().flatMap(key -> table.hashed(key).stream()).toList();
        return table.passing(predicate)
                .filter(_ -> columns.size() == keys.size())
                .map(rows -> answers.computeIfAbsent(
                        new KeyQuestion(source, columns, rows), _ -> count(table, columns, rows)));
    }

    @Override
    public List<Expr> commonValues(int source, Expr value, Expr predicate, double share) {
        return tables.get(source).commonValues(value, predicate, share);
    }

    @Override
    public OptionalDouble textBytes(int source, String field) {
        return tables.get(source).textBytes(field);
    }

    @Override
    public OptionalDouble mean(int source, Expr value, Expr predicate) {
        return source < tables.size() ? tables.get(source).mean(value, predicate) : OptionalDouble.empty();
    }

    @Override
    public OptionalDouble matchingShare(Values rows, Values others) {
        return new Matches(tables.get(rows.source()), tables.get(others.source())).share(rows, others);
    }

    @Override
    public OptionalDouble clusteredSpan(int source, Expr value) {
        return tables.get(source).ordered().clusteredSpan(value);
    }

    @Override
    public void close() {
        release.run();
    }

    private static KeySample count(SampleTable table, List<SampleTable.Hashed> columns, BitSet rows) {
        long[] keys = new long[table.rows()];
        for (SampleTable.Hashed column : columns) {
            long[] hashes = column.hashes();
            for (int row = 0; row < keys.length; row++) {
                keys[row] = 31 * keys[row] + hashes[row];
            }
        }
        // An open table of the keys. Each slot has the row of its key's last sighting.
        int mask = Integer.highestOneBit(4 * rows.cardinality() + 1) - 1;
        int[] rowsOf = new int[mask + 1];
        int[] sightingsOf = new int[mask + 1];
        int[] sightedAt = new int[mask + 1];
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            int slot = Long.hashCode(keys[row]) & mask;
            while (rowsOf[slot] > 0 && keys[sightedAt[slot]] != keys[row]) {
                slot = (slot + 1) & mask;
            }
            if (rowsOf[slot]++ == 0 || !table.areNear(sightedAt[slot], row)) {
                sightingsOf[slot]++;
                sightedAt[slot] = row;
            }
        }
        long sightings = 0;
        long distinct = 0;
        long once = 0;
        long twice = 0;
        long hottest = 0;
        for (int slot = 0; slot <= mask; slot++) {
            if (rowsOf[slot] > 0) {
                distinct++;
                sightings += sightingsOf[slot];
                once += sightingsOf[slot] == 1 ? 1 : 0;
                twice += sightingsOf[slot] == 2 ? 1 : 0;
                hottest = Math.max(hottest, rowsOf[slot]);
            }
        }
        double span = columns.stream().mapToDouble(SampleTable.Hashed::span).reduce(1, (a, b) -> a * b);
        return new KeySample(rows.cardinality(), sightings, distinct, once, twice, hottest, span);
    }
}
