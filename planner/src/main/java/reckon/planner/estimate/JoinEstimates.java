package reckon.planner.estimate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.planner.estimate.Estimate.Values;

/** The size of a join, assuming that the side with fewer keys has only keys that the other has too. */
final class JoinEstimates {
    /** Anti joins look for exceptions, and there usually are some. */
    private static final double MIN_UNMATCHED_SHARE = 0.05;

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
        double domain = Math.max(domain(left, leftKeys, leftDistinct), domain(right, rightKeys, rightDistinct));
        Estimate leftMatched = matched(left, leftKeys, rightDistinct / domain, leftDistinct);
        Estimate rightMatched = matched(right, rightKeys, leftDistinct / domain, rightDistinct);
        Estimate pairs = beside(leftMatched, rightMatched, left.rows() * right.rows() / domain);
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
            case SEMI -> leftMatched.resized(withMatch);
            case ANTI -> left.resized(Math.max(left.rows() - withMatch, left.rows() * MIN_UNMATCHED_SHARE));
            case MARK -> left.with(Objects.requireNonNull(join.mark()), Values.atMost(1, 3));
        };
    }

    /** The rows whose keys are among those of the other side. */
    Estimate sieve(Estimate input, List<Column> keys, Estimate other, List<Column> otherKeys) {
        double distinct = keyCounts.distinct(input, keys);
        double otherDistinct = keyCounts.distinct(other, otherKeys);
        double domain = Math.max(domain(input, keys, distinct), domain(other, otherKeys, otherDistinct));
        return matched(input, keys, otherDistinct / domain, distinct);
    }

    /**
     * The keys that a side had before its filters. Two sides that were filtered independently hold unrelated parts of
     * them, so that the smaller part does not lie within the larger.
     */
    private double domain(Estimate side, List<Column> keys, double distinct) {
        return Math.max(distinct, keyCounts.unfilteredDistinct(side, keys));
    }

    private static Estimate matched(Estimate side, List<Column> keys, double share, double distinct) {
        Estimate matched = side.resized(side.rows() * share);
        for (Column key : keys) {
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
