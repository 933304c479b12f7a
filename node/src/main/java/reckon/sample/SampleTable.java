package reckon.sample;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Type;

/** One source's sample, and what each expression has given on its rows. */
public final class SampleTable {
    /** A sample from one place counts as this many, so that a frequent key is still seen several times. */
    private static final int STRETCHES = 4;

    private static final Set<Type.Kind> COUNTABLE =
            Set.of(Type.Kind.TINYINT, Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.DATE);

    /** @param span how many values lie between the least and the greatest, or infinity */
    record Hashed(long[] hashes, double span) {}

    private final SampledRows rows;
    private final boolean isWhole;

    /** For each row, where it was sampled. */
    private final int[] places;

    private final OrderedFields ordered;
    private final Map<Expr, Optional<Expr>> overFields = new HashMap<>();
    private final Map<Expr, Optional<BitSet>> verdicts = new HashMap<>();
    private final Map<Expr, Optional<Hashed>> hashes = new HashMap<>();
    private final Map<String, Double> textBytes = new HashMap<>();

    /** @param bounds for each stretch, those that its file's footer gives */
    SampleTable(
            Source source, List<Batch> stretches, List<SortedMap<String, List<Long>>> bounds, SampleTables database) {
        List<Column> fields = source.columns();
        Batch all = Deferred.make(Batches.collect(
                Batches.stream(Lists.filter(stretches, stretch -> stretch.rows() > 0)),
                Lists.map(fields, Column::type)));
        rows = new SampledRows(fields, all, database);
        isWhole = all.rows() >= source.rows();
        places = new int[all.rows()];
        for (int place = 0, start = 0;
                place < stretches.size();
                start += stretches.get(place++).rows()) {
            Arrays.fill(places, start, start + stretches.get(place).rows(), place);
        }
        ordered =
                new OrderedFields(this, rows, stretches, bounds, source.files().size() <= bounds.size());
        for (Column field : fields) {
            if (field.type().equals(Type.VARCHAR) && all.rows() > 0) {
                int[] offsets =
                        Vectors.plain(all.vector(field.id()), all.rows()).offsets();
                textBytes.put(field.name(), (double) (offsets[all.rows()] - offsets[0]) / all.rows());
            }
        }
    }

    int rows() {
        return places.length;
    }

    /** Whether it has all rows of its source. */
    boolean isWhole() {
        return isWhole;
    }

    OrderedFields ordered() {
        return ordered;
    }

    /** Whether a key may be in both rows just because its rows were written together. */
    boolean areNear(int row, int laterRow) {
        return places[row] == places[laterRow] && laterRow - row < rows() / STRETCHES;
    }

    OptionalDouble textBytes(String field) {
        Double bytes = textBytes.get(field);
        return bytes == null ? OptionalDouble.empty() : OptionalDouble.of(bytes);
    }

    /** Empty if the sample has no rows, or the predicate raises on it or is not cheap. */
    Optional<BitSet> passing(Expr predicate) {
        BitSet passed = new BitSet();
        passed.set(0, rows());
        for (Expr term : predicate.conjuncts()) {
            Optional<BitSet> verdict = overFields(term).flatMap(test -> verdicts.computeIfAbsent(test, rows::passing));
            if (verdict.isEmpty()) {
                return verdict;
            }
            passed.and(verdict.get());
        }
        return rows() == 0 ? Optional.empty() : Optional.of(passed);
    }

    /** The share of the source's rows that pass, which is never 0. */
    OptionalDouble selectivity(Expr predicate) {
        return passing(predicate).stream()
                .mapToDouble(passed -> passed.isEmpty()
                        ? Math.max(0.5 / rows(), ordered.selectivity(predicate).orElse(0))
                        : (double) passed.cardinality() / rows())
                .findFirst();
    }

    Optional<Hashed> hashed(Expr value) {
        return overFields(value)
                .flatMap(own ->
                        hashes.computeIfAbsent(own, _ -> rows.valuesOf(own).map(values -> hash(own.type(), values))));
    }

    private Hashed hash(Type type, Vector values) {
        LongSummaryStatistics range =
                COUNTABLE.contains(type.kind()) ? OrderedFields.rangeOf(values, rows()) : new LongSummaryStatistics();
        return new Hashed(
                Hashes.ofRows(new Batch(rows(), List.of(Canonical.of(type, values, rows())))),
                range.getCount() == 0
                        ? Double.POSITIVE_INFINITY
                        : (double) range.getMax() - (double) range.getMin() + 1);
    }

    List<Expr> commonValues(Expr value, Expr predicate, double share) {
        BitSet passed = passing(predicate).orElseGet(BitSet::new);
        Map<String, Integer> counts = new TreeMap<>();
        valuesOf(new Expr.Cast(value, Type.VARCHAR, false))
                .ifPresent(texts -> passed.stream()
                        .filter(row -> !texts.isNull(row))
                        .forEach(row -> counts.merge(Vectors.text(texts, row), 1, Integer::sum)));
        return counts.entrySet().stream()
                .filter(count -> count.getValue() >= share * passed.cardinality())
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .<Expr>map(count -> new Expr.Literal(value.type(), count.getKey()))
                .toList();
    }

    OptionalDouble mean(Expr value, Expr predicate) {
        BitSet passed = passing(predicate).orElseGet(BitSet::new);
        return valuesOf(new Expr.Cast(value, Type.DOUBLE, false)).stream()
                .map(numbers -> ((Vector.Longs) numbers).values())
                .flatMapToDouble(bits ->
                        passed.stream()
                                .mapToDouble(row -> Math.max(0, Double.longBitsToDouble(bits[row])))
                                .average()
                                .stream())
                .filter(Double::isFinite)
                .findFirst();
    }

    Optional<Vector> valuesOf(Expr value) {
        return overFields(value).flatMap(rows::valuesOf);
    }

    Optional<Expr> overFields(Expr value) {
        return overFields.computeIfAbsent(value, rows::overFields);
    }
}
