package reckon.planner.estimate;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import reckon.plan.ShelfHints;
import reckon.plan.Source;

/** The files of a source of which the shelf had all rows when the run was admitted. */
public final class StoredShare {
    private final Source source;
    private final ShelfHints hints;
    private final BitSet whole = new BitSet();
    private final BitSet hasEnds = new BitSet();
    private final long[] inputBytesOfLots;
    private final long sourceRows;
    private long inputRows;

    public StoredShare(Source source) {
        this.source = source;
        sourceRows = source.rows();
        hints = source.hints() == null ? ShelfHints.NONE : source.hints();
        inputBytesOfLots = new long[hints.lots().size()];
        hints.ends().keySet().forEach(hasEnds::set);
        for (int file = 0; !hints.lots().isEmpty() && file < source.files().size(); file++) {
            Source.PinnedFile pinned = source.files().get(file);
            if (!hints.bundlesOf(file).isEmpty()
                    && (!hasEnds.get(file) || endsOf(file).getLast() >= pinned.pieces())) {
                whole.set(file);
                inputBytesOfLots[hints.lotOf(file)] += pinned.bytes();
                inputRows += pinned.rows();
            }
        }
    }

    public boolean isEmpty() {
        return whole.isEmpty();
    }

    /** Whether a scan may only have to refer to most of its rows. */
    public boolean isMostlyRegrouped() {
        return hints.isMostlyRegrouped() && 2 * inputRows >= sourceRows;
    }

    public boolean has(int file) {
        return whole.get(file);
    }

    /** Those of one bundle follow each other, as they do in it. */
    public List<Integer> files() {
        return whole.stream()
                .mapToLong(file -> (long) hints.lotOf(file) << Integer.SIZE | file)
                .sorted()
                .mapToObj(both -> (int) both)
                .toList();
    }

    /** The pieces before which a file's entries end. A split that begins or ends elsewhere would miss. */
    public List<Integer> endsOf(int file) {
        return hasEnds.get(file)
                ? Objects.requireNonNull(hints.ends().get(file))
                : List.of(source.files().get(file).pieces());
    }

    /** On the shelf, if the files of a bundle have shrunk alike. */
    public double bytesOf(int file) {
        int lot = hints.lotOf(file);
        return (double) hints.lots().get(lot).bytes()
                * source.files().get(file).bytes()
                / Math.max(1, inputBytesOfLots[lot]);
    }

    /** Of all files, stored or not. */
    public long sourceRows() {
        return sourceRows;
    }

    /** Before the stable filter. */
    public long inputRows() {
        return inputRows;
    }

    /** After it. */
    public long rows() {
        return hints.lots().stream().mapToLong(ShelfHints.Lot::rows).sum();
    }
}
