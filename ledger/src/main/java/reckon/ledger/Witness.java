package reckon.ledger;

import org.jspecify.annotations.Nullable;
import reckon.plan.WarehouseMark;

/** The warehouse, for when a log of stored format 2 does not show how a commit was judged. It may block. */
@FunctionalInterface
public interface Witness {
    enum Trace {
        /** The run is visible or void, or has its entry in the logbook. */
        RUN,
        /** Only the record of its input, which a leader wrote unless it expected a refusal. */
        INPUT,
        NONE,
        /** The warehouse is lost for good. */
        UNKNOWN
    }

    /**
     * Throws while it cannot see the warehouse.
     *
     * @param known what the ledger has written to it
     * @param input the name of the record of the run's input; may be empty
     */
    Trace traceOf(@Nullable WarehouseMark known, Run run, String input);
}
