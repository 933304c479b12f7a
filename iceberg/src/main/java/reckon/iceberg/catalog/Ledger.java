package reckon.iceberg.catalog;

import java.util.SequencedMap;
import java.util.Set;
import reckon.plan.PublishedPath;

/** What the catalog asks of the ledger. Both calls block, and fail unless this coordinator leads. */
public interface Ledger {
    /**
     * @param shown the key of each published run that the path shows, by the run's id, oldest first
     * @param kept the ids of all published runs whose files are not to be deleted
     */
    record Moment(SequencedMap<String, String> shown, Set<String> kept) {}

    /** As it stood at some time during this call. */
    Moment now(PublishedPath path);

    /** Fails if another ledger has taken the warehouse over, or it is not mounted. */
    void requireOwnWarehouse();
}
