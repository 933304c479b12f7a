package reckon.planner.estimate;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SieveShape;
import reckon.plan.Source;
import reckon.planner.Counts;
import reckon.planner.Statistics;
import reckon.planner.UniqueKeys;
import reckon.planner.estimate.Estimate.Origin;

/**
 * Estimates any operator over a pipeline's sources and steps, whether or not the pipeline contains it. Counts are at
 * least 1. Operators are remembered by identity. Not safe for use by several threads.
 */
public final class Estimator {

    private static final double SLIGHT_SHARE = 1e-4;

    private final List<Source> sources;
    private final Statistics statistics;
    private final Map<String, Rel> steps = new HashMap<>();
    private final IdentityHashMap<Rel, Estimate> known = new IdentityHashMap<>();
    private final UniqueKeys uniqueKeys;
    private final KeyCounts keyCounts;
    private final JoinEstimates joins;
    private final OperatorEstimates operators;
    private final Signatures signatures = new Signatures(steps);
    private final Doubts doubts = new Doubts(this, steps);
    private final Counts counts;
    private final double error;

    public Estimator(Pipeline pipeline, Statistics statistics) {
        this.sources = pipeline.sources();
        this.statistics = statistics;
        counts = statistics.counts();
        error = statistics.error();
        pipeline.steps().forEach(step -> steps.put(step.name(), step.body()));
        uniqueKeys = new UniqueKeys(pipeline);
        keyCounts = new KeyCounts(sources, statistics, new JoinedFields(pipeline, steps));
        Selectivity selectivity = new Selectivity(statistics, keyCounts);
        joins = new JoinEstimates(keyCounts, selectivity);
        operators = new OperatorEstimates(this, sources, steps, statistics, keyCounts, selectivity, joins);
    }

    /** Adds a step that the pipeline did not have. */
    public void define(String step, Rel body) {
        steps.put(step, body);
        uniqueKeys.define(step, body);
    }

    public double rows(Rel rel) {
        return estimate(rel).rows();
    }

    /** The most rows that would be no surprise, which is the measure of the estimate's doubt. */
    public double mostRows(Rel rel) {
        return doubts.most(rel);
    }

    /** Whether the rows are so few beside the input that a pass over them costs nothing, and so need not promise a gain. */
    public boolean isSlight(Rel rel) {
        return IntStream.range(0, sources.size()).anyMatch(source -> rows(rel) <= SLIGHT_SHARE * sourceRows(source));
    }

    /** The uncompressed bytes of one row. */
    public double rowBytes(Rel rel) {
        return rowBytes(rel, rel.columns());
    }

    /** The uncompressed bytes of some columns of one row. Columns that the operator lacks go by their type. */
    public double rowBytes(Rel rel, List<Column> columns) {
        Estimate estimate = estimate(rel);
        return columns.stream()
                .mapToDouble(column -> estimate.of(column).bytes())
                .sum();
    }

    public double bytes(Rel rel) {
        return rows(rel) * rowBytes(rel);
    }

    /** The combinations of the keys' values. Where nothing is known it errs towards more. */
    public double distinct(Rel rel, List<Column> keys) {
        double guess = keyCounts.distinct(estimate(rel), keys);
        Counts.Range counted = counts.isEmpty() ? null : counts.rows().get(signature(rel, keys));
        return counted == null || counted.admits(guess) ? guess : Math.clamp(counted.likely(), 1, rows(rel));
    }

    /** As in {@link Counts}. */
    public double slowness() {
        return counts.slowness();
    }

    /** The share of the rows that the most frequent combination holds; NULL counts as a value. */
    public double hottestShare(Rel rel, List<Column> keys) {
        double guess = keyCounts.hottestShare(estimate(rel), keys);
        return counts.isEmpty()
                ? guess
                : Math.max(guess, counts.hottestShares().getOrDefault(signature(rel, keys), 0.0));
    }

    /** Whether a sample large enough to show one has no key with more than this share of the rows. */
    public boolean showsNoKeyAbove(Rel rel, List<Column> keys, double share) {
        return share * (double) keyCounts.sampledRows(estimate(rel), keys) >= KeyCounts.MIN_HOT_ROWS
                && hottestShare(rel, keys) <= share;
    }

    /** The name of the operator's rows in {@link Counts}. */
    public long signature(Rel rel) {
        return signatures.of(rel);
    }

    /** The same for its groups. */
    public long signature(Rel rel, List<Column> keys) {
        return signatures.ofGroups(rel, keys);
    }

    /** The same for what the rows of any other side meet in this side of a join. */
    public long sideSignature(Rel.Join join, Rel side) {
        return signatures.ofSide(join, side);
    }

    /** The same for the width of its rows. */
    public long rowSignature(Rel rel) {
        return signature(rel, rel.columns());
    }

    /** The size of a summary of these keys. */
    public double sieveBytes(Rel rel, List<Column> keys, SieveShape shape) {
        return distinct(shape.tested(rel, keys), keys) * shape.bitsPerKey() / Byte.SIZE;
    }

    /** The values that each hold at least this share of the rows, where a sample shows them. The commonest is first. */
    public List<Expr> commonValues(Rel rel, Column column, double share) {
        Origin origin = estimate(rel).of(column).origin();
        return origin == null || hottestShare(rel, List.of(column)) < share
                ? List.of()
                : statistics.commonValues(
                        origin.rows().source(), origin.value(), origin.rows().passed(), share);
    }

    /** See {@link Statistics#clusteredSpan}. Empty for a column of another source. */
    public OptionalDouble clusteredSpan(Rel rel, Column column, int source) {
        Origin origin = estimate(rel).of(column).origin();
        return origin == null || origin.rows().source() != source
                ? OptionalDouble.empty()
                : statistics.clusteredSpan(source, origin.value());
    }

    /** How many more rows a key has besides its first, in a table that is expected to have duplicates. */
    public double rivalsPerKey(Rel rel, List<Column> keys) {
        return joins.rivalsPerKey(estimate(rel), keys);
    }

    boolean isCounted(Rel rel) {
        Counts.Range counted = counts.isEmpty() ? null : counts.rows().get(signature(rel));
        return counted != null && counted.least() == counted.most();
    }

    double sourceRows(int source) {
        return keyCounts.rows(source);
    }

    Estimate estimate(Rel rel) {
        Estimate estimate = known.get(rel);
        if (estimate == null) {
            estimate = corrected(rel, possible(rel, spoilt(rel, operators.of(rel))))
                    .withUniqueKeys(uniqueKeys.of(rel));
            known.put(rel, estimate);
        }
        return estimate;
    }

    /** However an estimate came about, an operator that only drops rows has no more than its input. */
    private Estimate possible(Rel rel, Estimate estimate) {
        boolean onlyDrops = rel instanceof Rel.Filter
                || rel instanceof Rel.Sieve
                || rel instanceof Rel.Aggregate
                || rel instanceof Rel.Dedup
                || (rel instanceof Rel.Join join
                        && (join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI));
        double most = onlyDrops ? rows(rel.inputs().getFirst()) : Double.POSITIVE_INFINITY;
        return estimate.rows() > most ? new Estimate(most, estimate.columns()) : estimate;
    }

    private Estimate corrected(Rel rel, Estimate estimate) {
        if (counts.isEmpty()) {
            return estimate;
        }
        Counts.Range own = counts.rows().get(signature(rel));
        Counts.Range counted = own == null && rel instanceof Rel.Join join ? byMatches(join) : own;
        Estimate sized = counted == null || counted.admits(estimate.rows())
                ? estimate
                : estimate.counted(counted.likely(), keyCounts::rows);
        Double bytes = counts.rowBytes().get(rowSignature(rel));
        return bytes == null ? sized : sized.widened(rel.columns(), bytes);
    }

    /** Else another order of the same joins would get the misjudged estimate again, and look better than it is. */
    private Counts.@Nullable Range byMatches(Rel.Join join) {
        for (int side = 0; side < 2 && join.kind() == Rel.JoinKind.INNER; side++) {
            Double matches =
                    counts.matches().get(sideSignature(join, join.inputs().get(side)));
            if (matches != null) {
                double rows = matches * rows(join.inputs().get(1 - side));
                return new Counts.Range(rows, rows, rows);
            }
        }
        return null;
    }

    /** See {@link Statistics#error}. All later estimates rest on these. */
    private Estimate spoilt(Rel rel, Estimate estimate) {
        return error != 1
                        && !isCertain(rel)
                        && rel.inputs().stream().allMatch(this::isCertain)
                        && !(rel instanceof Rel.Read)
                ? estimate.counted(estimate.rows() * error, keyCounts::rows)
                : estimate;
    }

    private boolean isCertain(Rel rel) {
        return switch (rel) {
            case Rel.Scan _, Rel.Values _ -> true;
            case Rel.Read read -> isCertain(Objects.requireNonNull(steps.get(read.step())));
            case Rel.Project _, Rel.Window _, Rel.Numbering _, Rel.Union _ ->
                rel.inputs().stream().allMatch(this::isCertain);
            default -> false;
        };
    }
}
