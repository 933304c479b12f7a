package reckon.input.stored;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.plan.Split;
import reckon.work.Entry;
import reckon.work.Name;

/**
 * The entries of an index that stand for some splits.
 *
 * @param found in the order in which they are read with the fewest requests
 * @param rest the pieces that have none
 */
record StoredEntries(List<Found> found, List<Split> rest) {
    static final Comparator<Split> IN_ORDER =
            Comparator.comparingInt(Split::file).thenComparingInt(Split::firstPiece);

    record Found(Split split, Entry entry) {}

    static StoredEntries of(List<Split> splits, RowNames names, Map<Name, Entry> index) {
        List<Found> found = new ArrayList<>();
        List<Split> rest = new ArrayList<>();
        for (Split split : splits) {
            int end = index.isEmpty() ? split.firstPiece() : find(split, names, index, found);
            if (end < split.endPiece()) {
                rest.add(new Split(split.file(), end, split.endPiece()));
            }
        }
        found.sort(Comparator.comparing(Found::entry, Entry.BY_PLACE));
        return new StoredEntries(found, rest);
    }

    /** Returns the piece at which the entries that follow one another from the split's start end. */
    private static int find(Split split, RowNames names, Map<Name, Entry> index, List<Found> found) {
        Optional<String> stamp = names.stampOf(split.file());
        int piece = split.firstPiece();
        while (stamp.isPresent() && piece < split.endPiece()) {
            Entry entry = index.get(names.of(split.file(), stamp.get(), piece));
            if (entry == null
                    || StoredSplit.endPieceOf(entry) <= piece
                    || StoredSplit.endPieceOf(entry) > split.endPiece()
                    || entry.bytes() > StoredSplit.MOST_BYTES) {
                break;
            }
            found.add(new Found(new Split(split.file(), piece, StoredSplit.endPieceOf(entry)), entry));
            piece = StoredSplit.endPieceOf(entry);
        }
        return piece;
    }
}
