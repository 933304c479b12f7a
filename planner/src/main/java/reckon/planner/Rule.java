package reckon.planner;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import reckon.plan.ReckonException;

/** The planner's rewrites. Switching one off changes the cost of a run and never its result. */
public enum Rule {
    MOVE_FILTERS("Moves filters below joins, dedups and windows, and into shared steps"),
    REDUCE_BY_KEY("Where a filter may not pass a dedup, drops the keys that have no passing row"),
    PRUNE_COLUMNS("Drops the columns that nothing reads"),
    INLINE_VIEWS("Merges a view that is read once into its reader"),
    SHARE_EQUAL_STEPS("Computes equal steps once"),
    SIMPLIFY("Folds constants and merges projections"),
    SIMPLIFY_JOINS("Turns subquery tests into semi and anti joins, and outer joins into inner ones"),
    ORDER_JOINS("Orders joins by cost, and holds the smaller side in memory"),
    RANK_BEFORE_JOIN("Ranks rows before a join that only looks up their partition's key"),
    NARROW_ROWS("Evaluates early the expressions that make rows smaller"),
    SIEVE_JOINS("Drops rows that cannot match a selective join before they are sent"),
    SEAL_KEYED_STEPS("A keyed dedup or window waits for its own producers, and needs no agreement"),
    REUSE_PARTITIONING("Partitions once, by the coarsest key that also serves later steps"),
    COMBINE_EARLY("Aggregates, dedups and limits in part before rows are sent"),
    BROADCAST_JOINS("Sends a small side to every worker, so that the large side stays where it is"),
    SPREAD_HOT_JOIN_KEYS("Joins the rows of a hot key where they are, instead of in one task"),
    BATCH_AGREEMENTS("Independent agreements of one level share a round"),
    SKIP_DETERMINED_ROUNDS("Does not wait for a round whose values are functions of the admitted input");

    private final String description;

    Rule(String description) {
        this.description = description;
    }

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

    public String description() {
        return description;
    }
}
