package reckon.plan.index;

import java.util.function.Function;
import reckon.plan.index.IndexHistory.Waivers;

/**
 * What a request finds in the index of each name, and what it may overlook there.
 *
 * @param buildsClaims whether it restates an earlier run, whose outputs it does not write
 * @param isRepeat whether its key has a committed run, so that it can bill nothing new
 */
public record Histories(
        Function<String, IndexHistory> byName, Waivers waivers, boolean buildsClaims, boolean isRepeat) {
    public static final Histories NONE = new Histories(IndexHistory::empty, Waivers.NONE);

    public Histories(Function<String, IndexHistory> byName, Waivers waivers) {
        this(byName, waivers, false, false);
    }
}
