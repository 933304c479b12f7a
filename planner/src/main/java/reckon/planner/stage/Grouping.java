package reckon.planner.stage;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;

/** Brings the rows of each key into one task, moving them only if it must, and by keys that later steps can use too. */
final class Grouping {
    /** With fewer keys than this in a partition, their sizes no longer even out. */
    private static final double LEAST_KEYS_PER_PARTITION = 30;

    /** In shares of one partition. */
    private static final double MOST_ROWS_OF_A_KEY = 0.5;

    private static final double HOT_ROWS_OF_A_KEY = 2;
    private static final int MANY_EXCHANGES = 4;

    private final Exchanges exchanges;
    private final Estimator estimator;
    private final LaterKeys laterKeys;
    private final boolean reuses;

    Grouping(Exchanges exchanges, Estimator estimator, LaterKeys laterKeys, PlanOptions options) {
        this.exchanges = exchanges;
        this.estimator = estimator;
        this.laterKeys = laterKeys;
        reuses = options.enabled(Rule.REUSE_PARTITIONING);
    }

    boolean isGrouped(Rows rows, List<Column> keys) {
        return rows.tasks() == 1
                ? keys.isEmpty() || !exchanges.outgrowsOneTask(rows)
                : reuses && rows.keepsTogether(keys);
    }

    /** An exchange of the rows, which are those of the operator's first input or a summary of them. */
    Rows regroup(Rows rows, List<Column> keys, Rel operator) {
        int partitions = operator instanceof Rel.Aggregate aggregate
                ? exchanges.partitionsToGroup(rows, aggregate, estimator.rows(aggregate))
                : exchanges.partitions(rows);
        if (partitions == 1 || keys.isEmpty()) {
            return exchanges.hash(rows, List.of(), 1);
        }
        double groups = estimator.distinct(operator.inputs().getFirst(), keys);
        int used = (int) Math.min(partitions, Math.ceil(groups * LEAST_KEYS_PER_PARTITION));
        return exchanges.hash(rows, coarsest(keys, operator, used), used);
    }

    /** The part of the keys that serves the most later operators, and still spreads the operator's first input evenly. */
    List<Column> coarsest(List<Column> keys, Rel operator, int partitions) {
        if (!reuses) {
            return keys;
        }
        Rel input = operator.inputs().getFirst();
        List<List<Column>> later = laterKeys.after(operator);
        List<Column> best = keys;
        for (List<Column> wanted : later) {
            List<Column> common = Lists.filter(keys, wanted::contains);
            if (!common.isEmpty()
                    && served(later, common) > served(later, best)
                    && estimator.distinct(input, common) >= partitions * LEAST_KEYS_PER_PARTITION
                    && estimator.hottestShare(input, common) * partitions
                            <= MOST_ROWS_OF_A_KEY * toleranceFor(served(later, common))) {
                best = common;
            }
        }
        return best;
    }

    /** The keys on which later operators would reuse a partitioning of the operator's rows. */
    List<List<Column>> wantedAfter(Rel operator) {
        return reuses ? laterKeys.after(operator) : List.of();
    }

    /** Whether something after the operator can use the way that its first input lies now. */
    boolean isUsefulLater(Rows input, Rel operator) {
        return input.tasks() > 1 && laterKeys.after(operator).stream().anyMatch(keys -> isGrouped(input, keys));
    }

    /** Whether one key is expected to have several partitions' worth of the rows. */
    boolean isHot(Rel rows, List<Column> keys, int partitions) {
        return estimator.hottestShare(rows, keys) * partitions > HOT_ROWS_OF_A_KEY;
    }

    /** One late task costs less than many more exchanges, as for the sets of a CUBE. */
    private static long toleranceFor(long served) {
        return served < MANY_EXCHANGES ? 1 : 2 * served;
    }

    private static long served(List<List<Column>> later, List<Column> keys) {
        return later.stream().filter(wanted -> wanted.containsAll(keys)).count();
    }
}
