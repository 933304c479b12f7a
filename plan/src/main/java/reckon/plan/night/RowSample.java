package reckon.plan.night;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Samples of one source's rows, or of those that one task met. It is a stored format.
 *
 * @param whole of the rows with every column that their files store; only for some sources
 * @param scanned of the rows as a scan gave them, by a hash of the names and types of its columns
 * @param columns of the values of a few of those columns, by name and type
 */
public record RowSample(@Nullable Sketch whole, SortedMap<String, Sketch> scanned, SortedMap<String, Sketch> columns) {
    public static final RowSample NONE = new RowSample(null, new TreeMap<>(), new TreeMap<>());

    public static final int WHOLE_HASHES = 128;
    public static final int SCANNED_HASHES = 128;
    public static final int COLUMN_HASHES = 64;

    /** A column with fewer values, such as a status, is the same every night. */
    private static final int LEAST_VALUES = 16;

    public RowSample union(RowSample other) {
        return new RowSample(
                whole == null ? other.whole : other.whole == null ? whole : whole.union(other.whole, WHOLE_HASHES),
                union(scanned, other.scanned, SCANNED_HASHES),
                union(columns, other.columns, COLUMN_HASHES));
    }

    /** Whether most whole rows are shared. Empty unless both have them. */
    Optional<Boolean> sharesWholeRows(RowSample other) {
        return whole == null || other.whole == null
                ? Optional.empty()
                : Optional.of(whole.overlap(other.whole).isMost());
    }

    /**
     * By rows if both were scanned for the same columns. If not, or if one's filters passed so few rows that little can be
     * compared, the single columns that both have count too. Empty if that does not tell either.
     */
    Optional<Boolean> sharesWhatIsRead(RowSample other) {
        List<Overlap> evidence = new ArrayList<>(overlaps(scanned, other.scanned, 1));
        if (evidence.isEmpty() || !evidence.stream().allMatch(Overlap::isAmple)) {
            evidence.addAll(overlaps(columns, other.columns, LEAST_VALUES));
        }
        if (evidence.stream().anyMatch(Overlap::isLittle)) {
            return Optional.of(false);
        }
        return Optional.of(true)
                .filter(_ ->
                        evidence.stream().reduce(Overlap.NONE, Overlap::plus).isMost());
    }

    /** Whether the same scans were made of both, and their filters let no row through twice. */
    boolean selectsOtherRows(RowSample other) {
        return !scanned.isEmpty()
                && scanned.keySet().equals(other.scanned.keySet())
                && overlaps(scanned, other.scanned, 0).stream().allMatch(Overlap::isNothing);
    }

    /** For a source that is not the largest: only the best of what it has, to keep the ledger small. */
    RowSample brief() {
        return whole == null ? this : new RowSample(whole, NONE.scanned, NONE.columns);
    }

    private static List<Overlap> overlaps(Map<String, Sketch> own, Map<String, Sketch> others, int leastValues) {
        List<Overlap> overlaps = new ArrayList<>();
        own.forEach((name, sketch) -> {
            Sketch other = others.get(name);
            if (other != null && Math.min(sketch.estimate(), other.estimate()) >= leastValues) {
                overlaps.add(sketch.overlap(other));
            }
        });
        return overlaps;
    }

    private static SortedMap<String, Sketch> union(
            SortedMap<String, Sketch> first, SortedMap<String, Sketch> second, int size) {
        SortedMap<String, Sketch> both = new TreeMap<>(first);
        second.forEach((name, sketch) -> both.merge(name, sketch, (one, other) -> one.union(other, size)));
        return both;
    }
}
