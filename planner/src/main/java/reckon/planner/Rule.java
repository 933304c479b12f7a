package reckon.planner;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import reckon.plan.ReckonException;

/** The planner's rewrites. Switching one off changes the cost of a run and never its result. */
public enum Rule {
    /** Moves filters below joins, dedups and windows, and into shared steps. */
    MOVE_FILTERS,
    /** Where a filter may not pass a dedup, drops the keys that have no passing row. */
    REDUCE_BY_KEY,
    /** Drops the columns that nothing reads. */
    PRUNE_COLUMNS,
    /** Merges a view that is read once into its reader. */
    INLINE_VIEWS,
    /** Computes equal steps once. */
    SHARE_EQUAL_STEPS,
    /** Folds constants and merges projections. */
    SIMPLIFY,
    /** Turns subquery tests into semi and anti joins, and outer joins into inner ones. */
    SIMPLIFY_JOINS,
    /** Orders joins by cost, and holds the smaller side in memory. */
    ORDER_JOINS,
    /** Ranks rows before a join that only looks up their partition's key. */
    RANK_BEFORE_JOIN,
    /** Evaluates early the expressions that make rows smaller. */
    NARROW_ROWS,
    /** Finds the medians and quantiles of a large group by rank, on all workers. */
    RANK_QUANTILES,
    /** Drops rows that cannot match a selective join before they are sent. */
    SIEVE_JOINS,
    /** A keyed dedup or window waits for its own producers, and needs no agreement. */
    SEAL_KEYED_STEPS,
    /** Partitions once, by the coarsest key that also serves later steps. */
    REUSE_PARTITIONING,
    /** Moves shared rows into the ranges of a later window before the other steps on its keys, and not after them. */
    MOVE_ROWS_ONCE,
    /** Every reader derives cuts, offsets and totals from what their producers send, with no stage between. */
    DERIVE_SMALL_VALUES,
    /** Aggregates, dedups and limits in part before rows are sent. */
    COMBINE_EARLY,
    /** Sends a small side to every worker, so that the large side stays where it is. */
    BROADCAST_JOINS,
    /** Joins the rows of a hot key where they are, instead of in one task. */
    SPREAD_HOT_JOIN_KEYS,
    /** Independent agreements of one level share a round. */
    BATCH_AGREEMENTS,
    /** Does not wait for a round whose values are functions of the admitted input. */
    SKIP_DETERMINED_ROUNDS;

    /** The rule that {@code --without} names. */
    public static Rule named(String label) {
        return Arrays.stream(values())
                .filter(rule -> rule.label().equals(label))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE,
                        "There is no rule '" + label + "'. The rules are: "
                                + Arrays.stream(values()).map(Rule::label).collect(Collectors.joining(", "))));
    }

    /** Its name on the command line and in explain. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
