package reckon.input.stored;

import reckon.input.Scratch;
import reckon.plan.Source;
import reckon.work.Bundle;
import reckon.work.Name;
import reckon.work.Shelf;

/** Entries without rows, which a leader's rehearsal finds as it would those of a prepared night. No task may be given their shelf. */
public final class MadeUpRows {
    private static final int FILES_A_BUNDLE = 500;
    private static final int ROWS_A_KEPT_ONE = 30;

    private MadeUpRows() {}

    /** @param source with a stable scan */
    public static void store(Shelf shelf, String root, Source source) {
        RowNames names = new RowNames(shelf, root, source);
        for (int first = 0; first < source.files().size(); first += FILES_A_BUNDLE) {
            try (Bundle plain = shelf.create(names.group(), Scratch.made());
                    Bundle regrouped = shelf.create(Slicing.groupOf(shelf, names), Scratch.made())) {
                regrouped.add(Slicing.nameOf(shelf, names.group(), 0), new byte[1]);
                for (int file = first; file < Math.min(source.files().size(), first + FILES_A_BUNDLE); file++) {
                    Source.PinnedFile pinned = source.files().get(file);
                    Name name = names.of(file, names.stampOf(file).orElseThrow(), 0);
                    long count = StoredSplit.countOf(pinned.rows() / ROWS_A_KEPT_ONE, pinned.pieces());
                    plain.add(name, new byte[1], count);
                    regrouped.add(name, new byte[1], count);
                }
                var _ = plain.finish();
                var _ = regrouped.finish();
            }
        }
    }
}
