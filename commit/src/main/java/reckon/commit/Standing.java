package reckon.commit;

import org.jspecify.annotations.Nullable;
import reckon.warehouse.Logbook;

/** How the ledger and its warehouse compare. Only in step is anything admitted, committed or published. */
public sealed interface Standing {
    /** No survey has ended yet, or an entry may have been written whose effect the ledger lacks. */
    record Unknown() implements Standing {}

    record InStep(Logbook.Entry last) implements Standing {}

    /** This machine's warehouse lacks what the ledger has written. Another coordinator's may have it. */
    record Unseen(String problem) implements Standing {}

    /**
     * The warehouse has what the ledger lacks, or belongs to another ledger.
     *
     * @param isOutdated whether what the ledger knows of its own runs and series may no longer be true
     */
    record Behind(String problem, Logbook.@Nullable Entry last, boolean isOutdated) implements Standing {}
}
