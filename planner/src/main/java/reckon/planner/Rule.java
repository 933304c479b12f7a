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
    /** Reads only those claims of earlier runs that could match a join's keys. */
    LOOK_UP_CLAIMS,
    /** Orders joins by cost, and holds the smaller side in memory. */
    ORDER_JOINS,
    /** Ranks rows before a join that only looks up their partition's key. */
    RANK_BEFORE_JOIN,
    /** Evaluates early the expressions that make rows smaller. */
    NARROW_ROWS,
    /** Finds the medians and quantiles of a large group by rank, on all workers. */
    RANK_QUANTILES,
    /** Makes subtotals and DISTINCT calls from finer groups, and not from all rows. */
    ROLL_UP_GROUPS,
    /** Aggregates a few large partitions and joins their totals to the rows, in place of a window. */
    JOIN_TOTALS,
    /** Aggregates by a join's keys before the join. */
    AGGREGATE_BEFORE_JOIN,
    /** Drops rows that cannot match a selective join before they are sent. */
    SIEVE_JOINS,
    /** A keyed dedup or window waits for its own producers, and needs no agreement. */
    SEAL_KEYED_STEPS,
    /** Partitions once, by the coarsest key that also serves later steps. */
    REUSE_PARTITIONING,
    /** Moves shared rows into the ranges of a later window before the other steps on its keys, and not after them. */
    MOVE_ROWS_ONCE,
    /** Cuts a window's ranges by its keys and order alone, from a scan of those columns, where few rows are equal on them. */
    CUT_BETWEEN_PEERS,
    /** Every reader derives cuts, offsets and totals from what their producers send, with no stage between. */
    DERIVE_SMALL_VALUES,
    /** Gives a stage on hundreds of slots one wave of tasks, and not two. */
    USE_ONE_WAVE,
    /** Aggregates, dedups and limits in part before rows are sent. */
    COMBINE_EARLY,
    /** Sends a small side to every worker, so that the large side stays where it is. */
    BROADCAST_JOINS,
    /** Joins the rows of a hot key where they are, instead of in one task. */
    SPREAD_HOT_JOIN_KEYS,
    /** Independent agreements of one level share a round. */
    BATCH_AGREEMENTS,
    /** Does not wait for a round whose values are functions of the admitted input. */
    SKIP_DETERMINED_ROUNDS,
    /** Plans a running pipeline again where its counts are far from the estimates. */
    REVISE_PLANS,
    /** Uses the work that other runs and preparations have stored, and stores its own where that is cheap. */
    REUSE;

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
