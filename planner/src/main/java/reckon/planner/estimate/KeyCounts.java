package reckon.planner.estimate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.ToDoubleBiFunction;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Source;
import reckon.planner.Statistics;
import reckon.planner.Statistics.KeySample;
import reckon.planner.estimate.Estimate.Origin;
import reckon.planner.estimate.Estimate.Rows;
import reckon.planner.estimate.Estimate.Values;

/** The number of distinct keys among an operator's rows, and the share of the most frequent one. */
final class KeyCounts {
    /** A key that was sampled less often than this may just have been lucky. */
    static final int MIN_HOT_ROWS = 16;

    /** By source. Summing thousands of files at each use took most of the planning time. */
    private final double[] sourceRows;

    private final Statistics statistics;
    private final JoinedFields joined;

    /** The branches of a union may come from one union in turn, which would be visited once for each way to it. */
    private final IdentityHashMap<Estimate.Part, Double> distinctOfParts = new IdentityHashMap<>();

    private final IdentityHashMap<Estimate.Part, Double> hottestOfParts = new IdentityHashMap<>();

    KeyCounts(List<Source> sources, Statistics statistics, JoinedFields joined) {
        sourceRows = sources.stream().mapToDouble(Source::rows).toArray();
        this.statistics = statistics;
        this.joined = joined;
    }

    double distinct(Estimate estimate, List<Column> keys) {
        if (estimate.isUniqueOn(keys)) {
            return estimate.rows();
        }
        double product = 1;
        for (Map.Entry<Rows, List<Column>> group : bySource(estimate, keys).entrySet()) {
            double cap = 1;
            for (Column key : group.getValue()) {
                cap *= estimate.of(key).maxDistinct();
            }
            product *= Math.min(cap, sampledDistinct(group.getKey(), values(estimate, group.getValue())));
        }
        for (Column key : keys) {
            if (estimate.of(key).origin() == null) {
                product *= unsampledDistinct(estimate.of(key));
            }
        }
        return Math.clamp(product, 1, estimate.rows());
    }

    /** The sampled rows that show all of these keys. None unless they come from one source, and are not its groups. */
    long sampledRows(Estimate estimate, List<Column> keys) {
        Map<Rows, List<Column>> groups = bySource(estimate, keys);
        return groups.size() == 1
                        && groups.containsValue(keys)
                        && !groups.keySet().iterator().next().grouped()
                ? sample(groups.keySet().iterator().next(), values(estimate, keys))
                        .map(KeySample::rows)
                        .orElse(0L)
                : 0;
    }

    /** The distinct keys of the whole source, if all of the columns come from one; else 1. */
    double unfilteredDistinct(Estimate estimate, List<Column> keys) {
        Map<Rows, List<Column>> groups = bySource(estimate, keys);
        if (groups.size() != 1 || !groups.containsValue(keys)) {
            return 1;
        }
        Rows all = whole(groups.keySet().iterator().next().source());
        return sample(all, values(estimate, keys)).isPresent() ? sampledDistinct(all, values(estimate, keys)) : 1;
    }

    /** How many values lie between the least and the greatest key, where the sample has met nearly all. Else infinity. */
    double span(Estimate estimate, List<Column> keys) {
        Origin origin = keys.size() == 1 ? estimate.of(keys.getFirst()).origin() : null;
        return origin == null
                ? Double.POSITIVE_INFINITY
                : sample(whole(origin.rows().source()), List.of(origin.value()))
                        .filter(sample -> 2 * sample.seenOnce() < sample.distinct())
                        .map(KeySample::span)
                        .orElse(Double.POSITIVE_INFINITY);
    }

    /** The share of the facts that meet a row of a filtered small source, as measured. Empty for any other join. */
    OptionalDouble matchingShare(Estimate facts, List<Column> keys, Estimate other, List<Column> otherKeys) {
        Origin own = keys.size() == 1 ? facts.of(keys.getFirst()).origin() : null;
        Origin theirs = keys.size() == 1 ? other.of(otherKeys.getFirst()).origin() : null;
        if (own == null
                || theirs == null
                || own.rows().grouped()
                || theirs.rows().passed().equals(Expr.Literal.TRUE)
                || rows(theirs.rows().source()) >= rows(own.rows().source())) {
            return OptionalDouble.empty();
        }
        double stillThere = theirs.rows().count() / Math.max(1, passing(theirs.rows()));
        return statistics.matchingShare(sampled(own), sampled(theirs)).stream()
                .map(share -> Math.min(1, share * stillThere))
                .findFirst();
    }

    private static Statistics.Values sampled(Origin origin) {
        return new Statistics.Values(
                origin.rows().source(), origin.value(), origin.rows().passed());
    }

    double hottestShare(Estimate estimate, List<Column> keys) {
        double even = 1 / distinct(estimate, keys);
        if (estimate.isUniqueOn(keys)) {
            return even;
        }
        double share = 1;
        for (Map.Entry<Rows, List<Column>> group : bySource(estimate, keys).entrySet()) {
            share *= sampledHottestShare(group.getKey(), values(estimate, group.getValue()));
        }
        for (Column key : keys) {
            if (estimate.of(key).origin() == null) {
                share *= unsampledHottestShare(estimate.of(key));
            }
        }
        return Math.max(even, share);
    }

    /** The branches of a union tend to draw on one set of keys. Constants, which label the branches, add up. */
    private double unsampledDistinct(Values values) {
        if (values.parts().isEmpty()) {
            return values.maxDistinct();
        }
        double most = values.parts().stream()
                .mapToDouble(part -> once(distinctOfParts, part, this::distinct))
                .max()
                .orElse(1);
        return Math.min(values.maxDistinct(), most + values.parts().size() - 1);
    }

    private double unsampledHottestShare(Values values) {
        double rows = 0;
        double hotRows = 0;
        for (Estimate.Part part : values.parts()) {
            rows += part.branch().rows();
            hotRows += part.branch().rows() * once(hottestOfParts, part, this::hottestShare);
        }
        return rows > 0 ? hotRows / rows : 1 / values.maxDistinct();
    }

    private static double once(
            IdentityHashMap<Estimate.Part, Double> known,
            Estimate.Part part,
            ToDoubleBiFunction<Estimate, List<Column>> measure) {
        Double value = known.get(part);
        if (value == null) {
            value = measure.applyAsDouble(part.branch(), part.columns());
            known.put(part, value);
        }
        return value;
    }

    private double sampledHottestShare(Rows rows, List<Expr> keys) {
        return sample(rows, keys)
                .filter(sample -> !rows.grouped())
                .filter(sample -> sample.hottestRows() >= MIN_HOT_ROWS || sample.rows() >= passing(rows))
                .map(sample -> (double) sample.hottestRows() / sample.rows())
                .orElseGet(() -> 1 / sampledDistinct(rows, keys));
    }

    private double sampledDistinct(Rows rows, List<Expr> keys) {
        Optional<KeySample> sample = sample(rows, keys);
        if (sample.isEmpty()) {
            Rows all = whole(rows.source());
            return rows.passed().equals(Expr.Literal.TRUE) || sample(all, keys).isEmpty()
                    ? rows.count()
                    : DistinctValues.thinned(sampledDistinct(all, keys), all.count(), rows.count());
        }
        double passing = Math.max(passing(rows), rows.count());
        double distinct = DistinctValues.estimate(sample.get(), passing);
        if (keys.size() > 1) {
            Rows all = rows.withCount(passing);
            distinct = Math.min(
                    distinct,
                    keys.stream()
                            .mapToDouble(key -> sampledDistinct(all, List.of(key)))
                            .reduce(1, (a, b) -> a * b));
        }
        double ceiling = DistinctValues.ceiling(sample.get(), passing);
        distinct = joinedDistinct(rows.source(), keys)
                .filter(known -> known >= sample.get().distinct())
                .map(known -> Math.min(known, ceiling))
                .orElse(distinct);
        // Few sampled rows pass a narrow filter, and all rows together may say more.
        if (!rows.passed().equals(Expr.Literal.TRUE)) {
            distinct = Math.min(distinct, sampledDistinct(whole(rows.source()), keys));
        }
        return DistinctValues.thinned(distinct, passing, rows.count());
    }

    /** The keys of the smallest source that the fields are joined with, whose sample says the most. */
    private Optional<Double> joinedDistinct(int source, List<Expr> keys) {
        return joined.partners(source, keys).stream()
                .filter(partner -> rows(partner.source()) < rows(source))
                .min(Comparator.comparingDouble(partner -> rows(partner.source())))
                .flatMap(partner -> statistics
                        .keys(partner.source(), partner.fields(), Expr.Literal.TRUE)
                        .filter(sample -> sample.rows() > 0)
                        .map(sample -> DistinctValues.estimate(sample, rows(partner.source()))));
    }

    private Optional<KeySample> sample(Rows rows, List<Expr> keys) {
        return statistics.keys(rows.source(), keys, rows.passed()).filter(sample -> sample.rows() > 0);
    }

    private double passing(Rows rows) {
        double share = rows.passed().equals(Expr.Literal.TRUE)
                ? 1
                : statistics.selectivity(rows.source(), rows.passed()).orElse(1);
        return Math.rint(rows(rows.source()) * share);
    }

    private Rows whole(int source) {
        return new Rows(0, source, Expr.Literal.TRUE, rows(source), false);
    }

    double rows(int source) {
        return sourceRows[source];
    }

    private static Map<Rows, List<Column>> bySource(Estimate estimate, List<Column> keys) {
        Map<Rows, List<Column>> groups = new LinkedHashMap<>();
        for (Column key : keys) {
            Origin origin = estimate.of(key).origin();
            if (origin != null) {
                groups.computeIfAbsent(origin.rows(), _ -> new ArrayList<>()).add(key);
            }
        }
        return groups;
    }

    private static List<Expr> values(Estimate estimate, List<Column> keys) {
        return keys.stream()
                .flatMap(key -> Optional.ofNullable(estimate.of(key).origin()).stream())
                .map(Origin::value)
                .distinct()
                .toList();
    }
}
