package reckon.sample;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.columns.Batch;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;

/**
 * Judges a filter that no sampled row passes. A sample is the start of a few pieces, so it sees little of a field by which
 * the files are ordered. Such a field is taken to be spread evenly between the bounds that the footers give.
 */
final class OrderedFields {
    private static final int POINTS = 4096;

    /** A stretch of a field that is nearly in order covers less than this share of what all stretches cover. */
    private static final double NARROW = 0.25;

    private final SampleTable table;
    private final SampledRows sample;
    private final boolean sawEveryFile;
    private final List<Batch> stretches;
    private final List<SortedMap<String, List<Long>>> bounds;
    private final Map<Column, Optional<LongSummaryStatistics>> ranges = new HashMap<>();
    private final Map<Expr, OptionalDouble> answers = new HashMap<>();

    OrderedFields(
            SampleTable table,
            SampledRows sample,
            List<Batch> stretches,
            List<SortedMap<String, List<Long>>> bounds,
            boolean sawEveryFile) {
        this.sawEveryFile = sawEveryFile;
        this.table = table;
        this.sample = sample;
        this.stretches = Lists.filter(stretches, stretch -> stretch.rows() > 0);
        this.bounds = bounds;
    }

    /** Empty if the predicate tests no such field. */
    OptionalDouble selectivity(Expr predicate) {
        return answers.computeIfAbsent(
                predicate, _ -> table.overFields(predicate).map(this::judge).orElse(OptionalDouble.empty()));
    }

    /** The least and greatest value in the whole source, if this is such a field. */
    Optional<LongSummaryStatistics> rangeOf(Expr value) {
        return fieldOf(value).flatMap(this::rangeOf);
    }

    /** Empty unless no two stretches or files overlap in the field. Files that are each sorted by it do. */
    OptionalDouble clusteredSpan(Expr value) {
        return fieldOf(value).stream()
                .filter(field -> rangeOf(field).isPresent()
                        && areApart(
                                stretches.stream().map(stretch -> rangeOf(stretch.vector(field.id()), stretch.rows())))
                        && areApart(bounds.stream()
                                .map(ofFile -> ofFile.getOrDefault(field.name(), List.of()))
                                .distinct()
                                .map(ends ->
                                        ends.stream().mapToLong(Long::longValue).summaryStatistics())))
                .mapToDouble(field -> widthOf(rangeOf(field).orElseThrow()))
                .findFirst();
    }

    private static boolean areApart(Stream<LongSummaryStatistics> ranges) {
        return ranges.filter(range -> range.getCount() > 0)
                .sorted(Comparator.comparingLong(LongSummaryStatistics::getMin))
                .gather(Gatherers.windowSliding(2))
                .allMatch(pair -> pair.size() < 2
                        || pair.getFirst().getMax() <= pair.getLast().getMin());
    }

    private Optional<Column> fieldOf(Expr value) {
        return table.overFields(value)
                .filter(Expr.Ref.class::isInstance)
                .map(own -> own.reads().getFirst());
    }

    private OptionalDouble judge(Expr predicate) {
        List<Expr> others =
                Lists.filter(predicate.conjuncts(), term -> orderedFieldOf(term).isEmpty());
        if (others.size() == predicate.conjuncts().size()) {
            return OptionalDouble.empty();
        }
        double share = table.passing(Expr.and(others))
                .map(rows -> (double) rows.cardinality() / table.rows())
                .orElse(0.0);
        for (List<Expr> terms : Lists.grouped(predicate.conjuncts(), this::orderedFieldOf)) {
            share *= orderedFieldOf(terms.getFirst())
                    .map(field -> shareOf(field, Expr.and(terms)))
                    .orElse(1.0);
        }
        return OptionalDouble.of(share);
    }

    private double shareOf(Column field, Expr predicate) {
        LongSummaryStatistics range = rangeOf(field).orElseThrow();
        double step = ((double) range.getMax() - (double) range.getMin() + 1) / POINTS;
        long[] points = new long[POINTS];
        Arrays.setAll(points, point -> range.getMin() + (long) (step * point));
        return new SampledRows(
                        List.of(field), new Batch(POINTS, List.of(new Vector.Longs(points, null))), sample.database())
                .passing(predicate)
                .map(passed -> (double) passed.cardinality() / POINTS)
                .orElse(0.0);
    }

    private Optional<Column> orderedFieldOf(Expr term) {
        return term.reads().stream()
                .filter(field -> term.reads().size() == 1 && rangeOf(field).isPresent())
                .findFirst();
    }

    private Optional<LongSummaryStatistics> rangeOf(Column field) {
        return ranges.computeIfAbsent(field, _ -> {
            if (!field.type().isCounted()) {
                return Optional.empty();
            }
            LongSummaryStatistics range = rangeOf(sample.batch().vector(field.id()), table.rows());
            if (range.getCount() == 0 || !isOrdered(field, widthOf(range))) {
                return Optional.empty();
            }
            bounds.forEach(
                    ofFile -> ofFile.getOrDefault(field.name(), List.of()).forEach(range::accept));
            // The files before the first place and after the last were not opened.
            long unseen = sawEveryFile ? 0 : (long) (widthOf(range) / (2.0 * Math.max(1, stretches.size() - 1)));
            range.accept(range.getMin() - unseen);
            range.accept(range.getMax() + unseen);
            return Optional.of(range);
        });
    }

    private boolean isOrdered(Column field, double sampledWidth) {
        double stretchWidth = stretches.stream()
                .map(stretch -> rangeOf(stretch.vector(field.id()), stretch.rows()))
                .filter(range -> range.getCount() > 0)
                .mapToDouble(OrderedFields::widthOf)
                .average()
                .orElseThrow();
        return stretchWidth < NARROW * sampledWidth || neverMoves(field, 1) || neverMoves(field, -1);
    }

    private boolean neverMoves(Column field, int direction) {
        return stretches.stream().allMatch(stretch -> {
            Vector.Longs longs = (Vector.Longs) stretch.vector(field.id());
            return IntStream.range(1, stretch.rows())
                    .noneMatch(row -> !longs.isNull(row)
                            && !longs.isNull(row - 1)
                            && Long.compare(longs.values()[row], longs.values()[row - 1]) * direction > 0);
        });
    }

    private static double widthOf(LongSummaryStatistics range) {
        return (double) range.getMax() - (double) range.getMin();
    }

    /** Of whole numbers, without the NULLs. */
    static LongSummaryStatistics rangeOf(Vector numbers, int rows) {
        LongSummaryStatistics range = new LongSummaryStatistics();
        long[] values = ((Vector.Longs) numbers).values();
        boolean[] nulls = numbers.nulls();
        for (int row = 0; row < rows; row++) {
            if (nulls == null || !nulls[row]) {
                range.accept(values[row]);
            }
        }
        return range;
    }
}
