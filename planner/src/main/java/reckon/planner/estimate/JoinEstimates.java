package reckon.planner.estimate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.planner.estimate.Estimate.Values;

/** The size of a join, assuming that keys are equally frequent. */
final class JoinEstimates {
    /** Anti joins look for exceptions, and there usually are some. */
    private static final double MIN_UNMATCHED_SHARE = 0.05;

    /** A join that keeps more than this differs from one that keeps all by less than the estimates do. */
    private static final double MAX_SELECTIVE_SHARE = 0.5;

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
        double domain = domain(input, keys, other, otherKeys);
        return matched(input, keys, otherDistinct / domain, distinct);
    }

    /**
     * The keys that the sides draw on. Sides that were filtered by other columns hold unrelated parts of all keys. A side
     * that was matched on these keys before, as by a sieve, may well hold just those of the other.
     */
    private double domain(Estimate left, List<Column> leftKeys, Estimate right, List<Column> rightKeys) {
        double present = Math.max(keyCounts.distinct(left, leftKeys), keyCounts.distinct(right, rightKeys));
        if (wasMatched(left, leftKeys) || wasMatched(right, rightKeys)) {
            return present;
        }
        return Math.max(
                present,
                Math.max(keyCounts.unfilteredDistinct(left, leftKeys), keyCounts.unfilteredDistinct(right, rightKeys)));
    }

    private static boolean wasMatched(Estimate side, List<Column> keys) {
        return keys.stream().anyMatch(key -> Double.isFinite(side.of(key).maxDistinct()));
    }

    private static Estimate matched(Estimate side, List<Column> keys, double share, double distinct) {
        Estimate matched = side.resized(side.rows() * share);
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
