package reckon.plan.night;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Samples of one source's rows, or of those that one task met. It is a stored format.
 *
 * @param whole of the rows with every column that their files store; only for some sources
 * @param scanned of the rows as a scan gave them, by a hash of the names and types of its columns
 * @param columns of the values of a few of those columns, by name and type
 * @param keys of the values by which a smaller source looks up its rows; only beside whole rows
 */
public record RowSample(
        @Nullable Sketch whole,
        SortedMap<String, Sketch> scanned,
        SortedMap<String, Sketch> columns,
        @Nullable Sketch keys) {
    public static final RowSample NONE = new RowSample(null, new TreeMap<>(), new TreeMap<>(), null);

    /** A run is judged with so many, to find the rows of an earlier one that had a few thousandths of them. */
    public static final int ROW_HASHES = 2_048;
    /** The ledger keeps so many of those for good. */
    public static final int KEPT_HASHES = 128;

    public static final int COLUMN_HASHES = 64;

    /** A reference table that keeps its history has up to four versions of each key. */
    public static final double LEAST_KEYS_PER_VERSION = 0.25;

    /** A column with fewer values, such as a status, is the same every night. */
    private static final int LEAST_VALUES = 16;
    /** Between the keys for each row of a reference table, 1, and the most that events have beside one, 0.5. */
    private static final double LEAST_KEYS_PER_ROW = 0.75;

    /** An id or a time has a value for every few rows. */
    private static final int ROWS_PER_ID = 8;

    private static final Pattern AMOUNT = Pattern.compile("\\b(DECIMAL\\(.*\\)|DOUBLE|FLOAT)$");

    /** Whether the text ends with a type that a rate could have, and an id would not. */
    public static boolean isAmount(String type) {
        return AMOUNT.matcher(type).find();
    }

    static RowSample union(List<RowSample> samples) {
        return new RowSample(
                unionOf(samples, RowSample::whole),
                unionByName(samples, RowSample::scanned, ROW_HASHES),
                unionByName(samples, RowSample::columns, COLUMN_HASHES),
                unionOf(samples, RowSample::keys));
    }

    RowSample kept() {
        SortedMap<String, Sketch> cut = new TreeMap<>(scanned);
        cut.replaceAll((_, sketch) -> sketch.cutTo(KEPT_HASHES));
        return new RowSample(
                whole == null ? null : whole.cutTo(KEPT_HASHES),
                cut,
                columns,
                keys == null ? null : keys.cutTo(KEPT_HASHES));
    }

    /**
     * Whether it has one row for each key, and mostly the other's keys, whatever their rows say.
     *
     * @param askingRows if it has twice as many keys as this, each may have several versions
     */
    boolean listsTheKeysOf(RowSample other, double askingRows) {
        return whole != null
                && keys != null
                && other.keys != null
                && keys.estimate()
                        >= (keys.estimate() >= 2 * askingRows ? LEAST_KEYS_PER_VERSION : LEAST_KEYS_PER_ROW)
                                * whole.estimate()
                && keys.overlap(other.keys).isMost();
    }

    /** Whether a column of ids or times has mostly other values, which new rates would not bring. */
    boolean hasOtherIdsThan(RowSample other) {
        double rows =
                scanned.values().stream().mapToDouble(Sketch::estimate).max().orElse(0);
        SortedMap<String, Sketch> ids = new TreeMap<>(columns);
        ids.entrySet()
                .removeIf(column -> isAmount(column.getKey())
                        || ROWS_PER_ID * column.getValue().estimate() < rows);
        return overlaps(ids, other.columns, LEAST_VALUES).stream().anyMatch(Overlap::isLittle);
    }

    /** Whether enough rows can be compared to show that most are not the other's. */
    boolean showsOtherRowsThan(RowSample other) {
        Overlap rows = overlap(other);
        return (rows.compared() > 0 && rows.isLittle())
                || !sharesWhatIsRead(other).orElse(true);
    }

    /** Whether the samples have nothing by which the two could be told apart. */
    boolean isUnrelatedTo(RowSample other) {
        return (whole == null || other.whole == null)
                && Collections.disjoint(scanned.keySet(), other.scanned.keySet())
                && overlaps(columns, other.columns, LEAST_VALUES).isEmpty();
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

    /** Of whole rows if both have them, or else of the rows that the same scans gave. */
    Overlap overlap(RowSample other) {
        return whole != null && other.whole != null
                ? whole.overlap(other.whole)
                : overlaps(scanned, other.scanned, 1).stream().reduce(Overlap.NONE, Overlap::plus);
    }

    /** Whether the same scans were made of both, and their filters let no row through twice. */
    boolean selectsOtherRows(RowSample other) {
        return !scanned.isEmpty()
                && scanned.keySet().equals(other.scanned.keySet())
                && overlaps(scanned, other.scanned, 0).stream().allMatch(Overlap::isNothing);
    }

    /** For a source that is not the largest: only the best of what it has, to keep the ledger small. */
    RowSample brief() {
        return whole == null ? this : new RowSample(whole, NONE.scanned, NONE.columns, null);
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

    private static @Nullable Sketch unionOf(List<RowSample> samples, Function<RowSample, @Nullable Sketch> part) {
        List<Sketch> parts = samples.stream().map(part).filter(Objects::nonNull).toList();
        return parts.isEmpty() || parts.contains(Sketch.UNKNOWN) ? null : Sketch.union(parts, ROW_HASHES);
    }

    private static SortedMap<String, Sketch> unionByName(
            List<RowSample> samples, Function<RowSample, Map<String, Sketch>> part, int size) {
        return samples.stream()
                .flatMap(sample -> part.apply(sample).entrySet().stream())
                .collect(groupingBy(
                        Map.Entry::getKey,
                        TreeMap::new,
                        mapping(Map.Entry::getValue, collectingAndThen(toList(), parts -> Sketch.union(parts, size)))));
    }
}
