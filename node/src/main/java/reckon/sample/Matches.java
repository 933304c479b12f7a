package reckon.sample;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;
import reckon.columns.Vector;
import reckon.planner.Statistics;

/** Joins the sample of some facts with all of a small table. Facts seldom spread evenly over its keys. */
record Matches(SampleTable facts, SampleTable table) {
    /** Empty unless some match. */
    OptionalDouble share(Statistics.Values rows, Statistics.Values others) {
        BitSet passing = table.isWhole() ? table.passing(others.predicate()).orElse(null) : null;
        if (passing == null) {
            return OptionalDouble.empty();
        }
        BitSet asked = facts.passing(rows.predicate()).orElseGet(BitSet::new);
        SampleTable.Hashed keys = facts.hashed(rows.value()).orElse(null);
        SampleTable.Hashed known = table.hashed(others.value()).orElse(null);
        if (keys == null || known == null) {
            return OptionalDouble.empty();
        }
        ToDoubleFunction<BitSet> matching = some -> {
            long[] sorted =
                    some.stream().mapToLong(row -> known.hashes()[row]).sorted().toArray();
            return (double) asked.stream()
                            .filter(row -> Arrays.binarySearch(sorted, keys.hashes()[row]) >= 0)
                            .count()
                    / asked.cardinality();
        };
        // A sample meets few values of a field that the files are ordered by. All within its bounds are taken to be as
        // common.
        double share = facts.ordered()
                .rangeOf(rows.value())
                .flatMap(range -> table.valuesOf(others.value()).map(values -> within(range, (Vector.Longs) values)))
                .map(covered -> matching.applyAsDouble(covered)
                        * (double) covered.stream().filter(passing::get).count()
                        / covered.cardinality())
                .orElseGet(() -> matching.applyAsDouble(passing));
        return share > 0 ? OptionalDouble.of(share) : OptionalDouble.empty();
    }

    private BitSet within(LongSummaryStatistics range, Vector.Longs keys) {
        BitSet rows = new BitSet();
        for (int row = 0; row < table.rows(); row++) {
            rows.set(
                    row,
                    !keys.isNull(row) && keys.values()[row] >= range.getMin() && keys.values()[row] <= range.getMax());
        }
        return rows;
    }
}
