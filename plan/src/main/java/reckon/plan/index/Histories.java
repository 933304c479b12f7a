package reckon.plan.index;

import java.util.function.Function;
import reckon.plan.index.IndexHistory.Waivers;

/** What a request finds in the index of each name, and what it may overlook there. */
public record Histories(Function<String, IndexHistory> byName, Waivers waivers) {
    public static final Histories NONE = new Histories(IndexHistory::empty, Waivers.NONE);
}
