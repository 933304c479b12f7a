package reckon.plan.night;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples of the rows of one source that pass its scans' filters, or of those that one task met. A sample that is
 * missing says nothing. It is a stored format.
 *
 * @param whole of the rows with every column that their files store; only for some sources. Up to release 0.4.0 it has the
 *     rows that did not pass, too.
 * @param scanned of the rows as a scan gave them, by a hash of the names and types of its columns
 * @param columns of the values of single columns, by name and type
 * @param keys of the values by which a smaller source looks up its rows; only beside whole rows
 * @param passed null up to release 0.4.0
 */
public record RowSample(
        @Nullable Sketch whole,
        SortedMap<String, Sketch> scanned,
        SortedMap<String, Sketch> columns,
        @Nullable Sketch keys,
        @Nullable Passed passed) {
    public static final RowSample NONE = new RowSample(null, new TreeMap<>(), new TreeMap<>(), null, null);
    static final RowSample EMPTY =
            new RowSample(null, new TreeMap<>(), new TreeMap<>(), null, new Passed(0, true, Sketch.EMPTY));

    /** A run is judged with so many, to find the rows of an earlier one that had a few thousandths of them. */
    public static final int ROW_HASHES = 2_048;
    /** The ledger keeps so many of those for good. */
    public static final int KEPT_HASHES = 128;
    /** Starts the name of a sample of scanned rows without their times. */
    public static final String TIMELESS = "timeless ";

    /** Ends the name of a time of CSV, which is sampled as the number that its digits spell. */
    public static final String AS_WRITTEN = " as written";

    /** Random values with so few repeats share under 40% with the next night's by chance. */
    private static final double NEARLY_ALL = 0.8;
    /** An order has a few lines, and a shipment a few events. */
    private static final int MOST_ROWS_PER_ID = 8;

    private static final int MOST_IDS = 6;
    private static final int KEPT_TIMES = 16;

    private static final Pattern AMOUNT = Pattern.compile(" (DECIMAL\\(\\d+, ?[1-9]\\d*\\)|DOUBLE|FLOAT)$");
    private static final Pattern TIME = Pattern.compile(" (DATE|TIMESTAMP[A-Z_ ]*)$");

    /**
     * @param all whether no filter dropped a row
     * @param files stretches of the files that had such rows, each known by its file's size and fingerprint
     */
    public record Passed(long rows, boolean all, Sketch files) {}

    static RowSample union(List<RowSample> samples) {
        List<RowSample> taken =
                samples.stream().filter(sample -> sample.passed != null).toList();
        if (taken.isEmpty()) {
            return NONE;
        }
        // Scans for other columns meet the same rows.
        Map<Object, Long> rows = taken.stream()
                .collect(groupingBy(
                        sample -> sample.scanned.keySet(),
                        summingLong(sample -> Objects.requireNonNull(sample.passed).rows)));
        List<Passed> passed = taken.stream()
                .map(sample -> Objects.requireNonNull(sample.passed))
                .toList();
        return new RowSample(
                unionOf(taken.stream().map(RowSample::whole)),
                unionByName(taken, RowSample::scanned),
                unionByName(taken, RowSample::columns),
                unionOf(taken.stream().map(RowSample::keys)),
                new Passed(
                        rows.values().stream().reduce(0L, Math::max),
                        passed.stream().allMatch(Passed::all),
                        Sketch.union(passed.stream().map(Passed::files).toList(), ROW_HASHES)));
    }

    /** Of the single columns, only the ids and the times. */
    RowSample kept(int hashes) {
        SortedMap<String, Sketch> rows = new TreeMap<>(scanned);
        rows.replaceAll((_, sketch) -> sketch.keptWith(hashes));
        SortedMap<String, Sketch> values = new TreeMap<>();
        ids().forEach(name -> values.put(name, column(name).keptWith(hashes)));
        times().forEach(name -> values.put(name, column(name).keptWith(KEPT_TIMES)));
        return new RowSample(
                whole == null ? null : whole.keptWith(KEPT_HASHES),
                rows,
                passed == null ? columns : values,
                keys == null ? null : keys.keptWith(hashes),
                passed == null ? null : new Passed(passed.rows, passed.all, passed.files.keptWith(hashes)));
    }

    /** The columns with the most values, other than amounts and times, if they have one for every few rows. */
    List<String> ids() {
        List<String> names = columns.keySet().stream()
                .filter(name ->
                        !AMOUNT.matcher(name).find() && !TIME.matcher(name).find())
                .toList();
        double most =
                names.stream().mapToDouble(name -> column(name).estimate()).reduce(1, Math::max);
        double least = Math.max(NEARLY_ALL * most, rows() / MOST_ROWS_PER_ID);
        return names.stream()
                .filter(name -> column(name).estimate() >= least)
                .limit(MOST_IDS)
                .toList();
    }

    /**
     * Whether it lacks a row that both of the others have. In a short list a customer is as unique as an id, so all with the
     * most values must agree, unless one that is mostly new on the other night shows it.
     *
     * @param unlessRuledOut whether it is enough that it lacks any row of the first, where the samples are too small to say more
     */
    boolean lacksARowOf(RowSample one, RowSample two, boolean unlessRuledOut) {
        List<String> ids = one.ids();
        boolean fewer = hasFewerRowsThan(one);
        boolean inBoth = one.whole == null
                || two.whole == null
                || one.whole.overlap(two.whole).isSome()
                || one.scanned.entrySet().stream()
                        .anyMatch(scan -> scan.getKey().startsWith(TIMELESS)
                                && Overlap.of(scan.getValue(), two.scanned.get(scan.getKey()))
                                        .isMost());
        // Ids that start again each day are mostly shared, and their rows are not.
        if (ids.isEmpty()
                || (!inBoth
                        && ids.stream()
                                .allMatch(id ->
                                        one.column(id).overlap(two.column(id)).isMost()))) {
            return false;
        }
        Function<String, Sketch> own = id -> isEmpty() ? Sketch.EMPTY : column(id);
        Predicate<String> lacks = id -> one.column(id).sharesBeyond(two.column(id), own.apply(id));
        Predicate<String> mayLack = id -> unlessRuledOut
                && !one.column(id).overlap(two.column(id)).exact()
                && (fewer || one.column(id).sharesBeyond(one.column(id), own.apply(id)));
        double most = ids.stream().mapToDouble(id -> one.column(id).estimate()).reduce(0, Math::max);
        return ids.stream().allMatch(lacks.or(mayLack))
                || ids.stream().filter(id -> one.column(id).estimate() == most).allMatch(lacks)
                || ids.stream()
                        .filter(id -> one.column(id).estimate() >= SourcePair.LEAST_KEYS
                                && one.column(id).overlap(two.column(id)).isLittle())
                        .anyMatch(lacks);
    }

    /** Whether it has ids of a run's sample, and none that the sample of that run's correction has. */
    boolean hasOnlyIdsTakenOut(RowSample run, RowSample correction) {
        return !run.ids().isEmpty()
                && run.ids().stream()
                        .allMatch(id -> run.column(id).sharesBeyond(column(id), correction.column(id))
                                && column(id).overlap(correction.column(id)).isNothing());
    }

    List<String> times() {
        return columns.keySet().stream()
                .filter(name -> TIME.matcher(name).find() && !column(name).isEmpty())
                .toList();
    }

    boolean isDated(LocalDate day) {
        return !timesIn(day).isEmpty();
    }

    /** The columns whose times all lie in the day, or, in whatever time zone, may. A few such rows are that day's rates. */
    List<String> timesIn(LocalDate day) {
        return times().stream()
                .filter(name -> rows() >= SourcePair.LEAST_KEYS && liesIn(day, name))
                .toList();
    }

    private boolean liesIn(LocalDate day, String time) {
        Sketch.Range range = column(time).range();
        if (range == null) {
            return false;
        }
        if (time.contains(AS_WRITTEN + " ")) {
            return LongStream.of(range.lowest(), range.highest())
                    .allMatch(digits -> Long.toString(digits).startsWith(day.format(DateTimeFormatter.BASIC_ISO_DATE)));
        }
        long unit = isDate(time) ? 1 : TimeUnit.DAYS.toMicros(1);
        long start = day.toEpochDay() * unit;
        return range.lowest() >= start - unit / 2 && range.highest() < start + unit + unit / 2;
    }

    static boolean isDate(String column) {
        return column.endsWith(" DATE");
    }

    boolean hasAsManyRowsAs(RowSample other) {
        return passed != null && other.passed != null && passed.rows == other.passed.rows;
    }

    boolean hasFewerRowsThan(RowSample other) {
        return passed != null && other.passed != null && passed.rows < other.passed.rows;
    }

    Sketch column(String name) {
        return columns.getOrDefault(name, Sketch.UNKNOWN);
    }

    /** Whether nearly every row has a value of its own in one of this sample's sketches. */
    boolean isUniqueIn(@Nullable Sketch values) {
        return values != null && !values.hashes().isEmpty() && values.estimate() >= NEARLY_ALL * rows();
    }

    boolean hasAUniqueId() {
        return ids().stream().map(this::column).anyMatch(this::isUniqueIn);
    }

    boolean isEmpty() {
        return passed != null && passed.rows == 0;
    }

    boolean isFiltered() {
        return passed == null || !passed.all;
    }

    /** About how many different ones. */
    double rows() {
        if (whole != null) {
            return whole.estimate();
        }
        return passed != null
                ? passed.rows
                : scanned.values().stream().mapToDouble(Sketch::estimate).reduce(0, Math::max);
    }

    private static @Nullable Sketch unionOf(Stream<@Nullable Sketch> sketches) {
        List<Sketch> parts = sketches.filter(Objects::nonNull).toList();
        return parts.isEmpty() || parts.contains(Sketch.UNKNOWN) ? null : Sketch.union(parts, ROW_HASHES);
    }

    private static SortedMap<String, Sketch> unionByName(
            List<RowSample> samples, Function<RowSample, Map<String, Sketch>> part) {
        Map<String, List<Sketch>> parts = new TreeMap<>();
        samples.forEach(sample -> part.apply(sample)
                .forEach((name, sketch) ->
                        parts.computeIfAbsent(name, _ -> new ArrayList<>()).add(sketch)));
        SortedMap<String, Sketch> unions = new TreeMap<>();
        parts.forEach((name, sketches) -> {
            if (!sketches.contains(Sketch.UNKNOWN)) {
                unions.put(name, Sketch.union(sketches, ROW_HASHES));
            }
        });
        return unions;
    }
}
