package reckon.planner.estimate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import reckon.plan.Expr;
import reckon.plan.Source;
import reckon.plan.StableScan;
import reckon.planner.Counts;
import reckon.planner.Statistics;

/**
 * A sample's answers, with the count of the stored rows in place of its share of the rows that pass a stable filter. A sample is the
 * start of a few files, and what comes first in them need not be typical. Only stages are sized by it, since the shelf
 * must not decide which filters a plan has.
 */
public final class CountedStatistics implements Statistics {
    private final Statistics sample;
    private final List<Source> sources;
    private final Map<Integer, StoredShare> stored = new HashMap<>();

    public CountedStatistics(Statistics sample, List<Source> sources) {
        this.sample = sample;
        this.sources = sources;
    }

    @Override
    public OptionalDouble selectivity(int source, Expr predicate) {
        OptionalDouble sampled = sample.selectivity(source, predicate);
        StableScan stable = source < sources.size() ? sources.get(source).stable() : null;
        if (sampled.isEmpty() || stable == null || !stable.dropsRows()) {
            return sampled;
        }
        StoredShare share = stored.computeIfAbsent(source, _ -> new StoredShare(sources.get(source)));
        List<Expr> terms = stable.termsOver(List.copyOf(predicate.reads()));
        if (share.isEmpty() || !predicate.conjuncts().containsAll(terms)) {
            return sampled;
        }
        double passing = sample.selectivity(source, Expr.and(terms)).orElse(sampled.getAsDouble());
        double all = Math.max(1, share.sourceRows());
        double counted = (Math.max(1, share.rows()) + passing * (all - share.inputRows())) / all;
        return OptionalDouble.of(Math.min(1, sampled.getAsDouble() * counted / passing));
    }

    @Override
    public Optional<KeySample> keys(int source, List<Expr> keys, Expr predicate) {
        return sample.keys(source, keys, predicate);
    }

    @Override
    public List<Expr> commonValues(int source, Expr value, Expr predicate, double share) {
        return sample.commonValues(source, value, predicate, share);
    }

    @Override
    public OptionalDouble textBytes(int source, String field) {
        return sample.textBytes(source, field);
    }

    @Override
    public OptionalDouble mean(int source, Expr value, Expr predicate) {
        return sample.mean(source, value, predicate);
    }

    @Override
    public OptionalDouble matchingShare(Values rows, Values others) {
        return sample.matchingShare(rows, others);
    }

    @Override
    public OptionalDouble clusteredSpan(int source, Expr value) {
        return sample.clusteredSpan(source, value);
    }

    @Override
    public Counts counts() {
        return sample.counts();
    }

    @Override
    public double error() {
        return sample.error();
    }
}
