package reckon.coordinator.records;

import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.input.catalog.AdmittedListing;
import reckon.plan.StoredFormat;

/**
 * A submission that cannot be bound yet, since an open run has still to publish the first of a table, a column or an index that it reads. It
 * takes its place in the queue as one that may read and write anything, and is planned at its turn.
 *
 * @param listing null in format 1, whose runs list their input at their turn
 */
public record Unplanned(PipelineRequest request, @Nullable AdmittedListing listing) {
    private static final StoredFormat FORMAT = new StoredFormat(2, 1);

    public byte[] encode() {
        return FORMAT.pack(this);
    }

    public static Unplanned decode(byte[] plan) {
        return FORMAT.unpack(plan, Unplanned.class, "The run's request");
    }
}
