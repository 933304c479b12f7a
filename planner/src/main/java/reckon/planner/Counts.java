package reckon.planner;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a run has shown of its operators. Each is named by a signature that does not depend on the plan.
 *
 * @param hottestShares by the signature of a grouping, the share of the rows that its largest group has
 * @param rowBytes the least that a row is known to take
 * @param matches by the signature of one side of a join and its keys, how many of its rows a row of the other side meets
 * @param slowness how many times their estimate its tasks take
 */
public record Counts(
        SortedMap<Long, Range> rows,
        SortedMap<Long, Double> hottestShares,
        SortedMap<Long, Double> rowBytes,
        SortedMap<Long, Double> matches,
        double slowness) {
    public static final Counts NONE = new Counts(
            Collections.emptySortedMap(),
            Collections.emptySortedMap(),
            Collections.emptySortedMap(),
            Collections.emptySortedMap(),
            1);

    /** An estimate that is this near stands, so that the stages which are done are planned as they were. */
    private static final double TOLERANCE = 2;

    /** @param likely what takes the place of an estimate outside the range */
    public record Range(double least, double likely, double most) {
        public boolean admits(double estimate) {
            return estimate * TOLERANCE >= least && estimate <= Math.max(1, most) * TOLERANCE;
        }

        /** With a later count. Where the two cannot both hold, that one stands alone. */
        public Range and(Range later) {
            double low = Math.max(least, later.least);
            double high = Math.min(most, later.most);
            return low > high ? later : new Range(low, Math.clamp(later.likely, low, high), high);
        }
    }

    public boolean isEmpty() {
        return rows.isEmpty() && hottestShares.isEmpty() && rowBytes.isEmpty();
    }

    /** One that can be added to. */
    public Counts copy() {
        return copyWith(slowness);
    }

    public Counts copyWith(double otherSlowness) {
        return new Counts(
                new TreeMap<>(rows),
                new TreeMap<>(hottestShares),
                new TreeMap<>(rowBytes),
                new TreeMap<>(matches),
                otherSlowness);
    }
}
