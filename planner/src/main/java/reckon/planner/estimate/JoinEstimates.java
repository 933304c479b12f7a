package reckon.planner.estimate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.planner.estimate.Estimate.Origin;
import reckon.planner.estimate.Estimate.Rows;
import reckon.planner.estimate.Estimate.Values;

/** The size of a join, assuming for the most part that keys are equally frequent. */
final class JoinEstimates {
    /** Anti joins look for exceptions, and there usually are some. */
    private static final double MIN_UNMATCHED_SHARE = 0.05;

    /** A join that keeps more than this differs from one that keeps all by less than the estimates do. */
    private static final double MAX_SELECTIVE_SHARE = 0.5;

    /** A sample is too small to show duplicates, but nobody looks for them in a table without any. */
    private static final double MIN_RIVALS_PER_KEY = 0.05;

    /** A larger share of the keys is unlikely to have been picked for being busy. */
    private static final double FEW_KEYS = 0.01;

    private final KeyCounts keyCounts;
    private final Selectivity selectivity;

    JoinEstimates(KeyCounts keyCounts, Selectivity selectivity) {
        this.keyCounts = keyCounts;
        this.selectivity = selectivity;
    }

    Estimate of(Rel.Join join, Estimate left, Estimate right) {
        List<Column> leftKeys = join.leftKeys();
        List<Column> rightKeys = join.rightKeys();
        double leftDistinct = keyCounts.distinct(left, leftKeys);
        double rightDistinct = keyCounts.distinct(right, rightKeys);
        double domain = domain(left, leftKeys, right, rightKeys);
        double leftHeat = left.rows() > right.rows() ? heat(left, leftKeys, right, rightKeys, domain) : 1;
        double rightHeat = left.rows() < right.rows() ? heat(right, rightKeys, left, leftKeys, domain) : 1;
        Estimate leftMatched = matched(left, leftKeys, rightDistinct / domain, leftDistinct, leftHeat);
        Estimate rightMatched = matched(right, rightKeys, leftDistinct / domain, rightDistinct, rightHeat);
        Estimate pairs = beside(leftMatched, rightMatched, left.rows() * right.rows() / domain * leftHeat * rightHeat);
        Estimate inner = selectivity.filter(pairs, join.condition());
        double withMatch = Math.min(leftMatched.rows(), inner.rows());
        return switch (join.kind()) {
            case INNER -> inner;
            case LEFT -> beside(left, right, inner.rows() + left.rows() - withMatch);
            case SINGLE -> beside(left, right, left.rows());
            case FULL ->
                beside(
                        left,
                        right,
                        inner.rows()
                                + left.rows()
                                - withMatch
                                + right.rows()
                                - Math.min(rightMatched.rows(), inner.rows()));
            case SEMI ->
                leftMatched.resized(withMatch
                        * (areRivals(left, leftKeys, right, rightKeys)
                                ? Math.min(1, rivalsPerKey(left, leftKeys))
                                : 1));
            case ANTI -> left.resized(Math.max(left.rows() - withMatch, left.rows() * MIN_UNMATCHED_SHARE));
            case MARK -> left.with(Objects.requireNonNull(join.mark()), Values.atMost(1, 3));
        };
    }

    /** The rows whose keys are among those of the other side. */
    Estimate sieve(Estimate input, List<Column> keys, Estimate other, List<Column> otherKeys) {
        double distinct = keyCounts.distinct(input, keys);
        double otherDistinct = keyCounts.distinct(other, otherKeys);
        double domain = domain(input, keys, other, otherKeys);
        double even = otherDistinct / domain;
        Estimate matched = matched(
                input,
                keys,
                even,
                distinct,
                measuredHeat(input, keys, other, otherKeys, even).orElse(1));
        if (!readSameFields(input, keys, other, otherKeys)) {
            return matched;
        }
        // Most of the rows that get through are those that the sieve was made from, so they pass its filters too.
        Rows mine = sourceOf(input, keys);
        Expr passed = sourceOf(other, otherKeys).passed();
        return matched.mapSources(rows -> rows.reading() == mine.reading()
                ? new Rows(rows.reading(), rows.source(), passed, rows.count(), rows.grouped())
                : rows);
    }

    /** How many more rows a key has besides its first. */
    double rivalsPerKey(Estimate rows, List<Column> keys) {
        return Math.max(MIN_RIVALS_PER_KEY, rows.rows() / keyCounts.distinct(rows, keys) - 1);
    }

    /** Whether the left rows are just those of the source that fail the right side's filter, so no row meets itself. */
    private static boolean areRivals(Estimate left, List<Column> leftKeys, Estimate right, List<Column> rightKeys) {
        return readSameFields(left, leftKeys, right, rightKeys)
                && sourceOf(left, leftKeys).passed().conjuncts().stream()
                        .anyMatch(term -> term instanceof Expr.Compare compare
                                && compare.comparison() == Expr.Comparison.DISTINCT
                                && compare.right().equals(Expr.Literal.TRUE)
                                && sourceOf(right, rightKeys)
                                        .passed()
                                        .conjuncts()
                                        .containsAll(compare.left().conjuncts()));
    }

    private static boolean readSameFields(
            Estimate left, List<Column> leftKeys, Estimate right, List<Column> rightKeys) {
        return !leftKeys.isEmpty()
                && IntStream.range(0, leftKeys.size()).allMatch(i -> {
                    Origin first = left.of(leftKeys.get(i)).origin();
                    Origin second = right.of(rightKeys.get(i)).origin();
                    return first != null
                            && second != null
                            && first.rows().source() == second.rows().source()
                            && first.value().equals(second.value());
                });
    }

    private static Rows sourceOf(Estimate side, List<Column> keys) {
        return Objects.requireNonNull(side.of(keys.getFirst()).origin()).rows();
    }

    /**
     * The keys that the sides draw on. Sides that were filtered by other columns hold unrelated parts of all keys. A side
     * that was matched on these keys before, as by a sieve, may well hold just those of the other, and so may the
     * sides of a self-join.
     */
    private double domain(Estimate left, List<Column> leftKeys, Estimate right, List<Column> rightKeys) {
        double present = Math.max(keyCounts.distinct(left, leftKeys), keyCounts.distinct(right, rightKeys));
        if (wasMatched(left, leftKeys)
                || wasMatched(right, rightKeys)
                || readSameFields(left, leftKeys, right, rightKeys)) {
            return present;
        }
        double all =
                Math.max(keyCounts.unfilteredDistinct(left, leftKeys), keyCounts.unfilteredDistinct(right, rightKeys));
        // Facts may cover two years of a calendar's two hundred, and then nobody asks for one of the others.
        double covered = left.rows() > right.rows() ? keyCounts.span(left, leftKeys) : keyCounts.span(right, rightKeys);
        return Math.max(present, Math.min(all, covered));
    }

    /**
     * How many times more rows than usual the matching keys are expected to have. A filter that picks a few keys of many may
     * well pick the busy ones, so this goes half of the way to their all being as hot as the hottest, on a log scale.
     */
    private double heat(Estimate facts, List<Column> keys, Estimate other, List<Column> otherKeys, double domain) {
        double matchingKeys = keyCounts.distinct(other, otherKeys);
        double even = matchingKeys / domain;
        return measuredHeat(facts, keys, other, otherKeys, even)
                .orElseGet(() -> keys.isEmpty() || even > FEW_KEYS
                        ? 1
                        : Math.sqrt(Math.clamp(matchingKeys * keyCounts.hottestShare(facts, keys), even, 1) / even));
    }

    /** @param even the share of the facts that would match if all keys were as common */
    private OptionalDouble measuredHeat(
            Estimate facts, List<Column> keys, Estimate other, List<Column> otherKeys, double even) {
        return wasMatched(facts, keys)
                ? OptionalDouble.empty()
                : keyCounts.matchingShare(facts, keys, other, otherKeys).stream()
                        .map(share -> share / even)
                        .findFirst();
    }

    private static boolean wasMatched(Estimate side, List<Column> keys) {
        return keys.stream().anyMatch(key -> Double.isFinite(side.of(key).maxDistinct()));
    }

    private static Estimate matched(Estimate side, List<Column> keys, double share, double distinct, double heat) {
        Estimate matched = side.resized(side.rows() * share * heat);
        for (Column key : share < MAX_SELECTIVE_SHARE ? keys : List.<Column>of()) {
            matched = matched.with(key, matched.of(key).cappedAt(Math.max(1, distinct * share)));
        }
        return matched;
    }

    private static Estimate beside(Estimate left, Estimate right, double rows) {
        Map<Column, Values> columns = new LinkedHashMap<>(left.columns());
        columns.putAll(right.columns());
        return new Estimate(rows, columns);
    }
}
