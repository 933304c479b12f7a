package reckon.input.stored;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Pages;
import reckon.columns.Vector;
import reckon.plan.Json;
import reckon.plan.ShelfHints;

/**
 * What a regrouped bundle says of one split, under the name of that split's stored rows. It is all that a scan must report.
 *
 * @param counts its rows in each slice
 */
record Member(Facts facts, long[] counts) {
    /**
     * @param number stands in the last column of each of its rows
     * @param digest of its rows
     */
    record Facts(int number, StoredSplit.Head head, long digest) {}

    byte[] encode() {
        Batch column = new Batch(ShelfHints.SLICES, List.of(new Vector.Longs(counts, null)));
        return Parts.join(List.of(Json.BINARY.writeValueAsBytes(facts), Pages.encode(column)));
    }

    static Member decode(byte[] bytes) {
        List<byte[]> parts = Parts.of(bytes);
        return new Member(
                Json.BINARY.readValue(parts.getFirst(), Facts.class),
                ((Vector.Longs) Pages.decode(parts.getLast()).vector(0)).values());
    }
}
