package reckon.input;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.night.RowSample;
import reckon.plan.night.Sketch;

/** Takes one scan's part of a {@link RowSample}, from the batches that it gives anyway. */
public final class RowSampler {
    private static final String DEPTH = "sample";
    /** A worker decodes only its own files of a plan, so it cannot add them up. */
    private static final String ROWS = "sample.rows";

    private static final String KEY = "sample.key.";
    private static final String AMOUNT = "sample.amount.";

    private static final int SCANNED_IDS = 4;
    private static final int STORED_IDS = 32;
    /** A task reports so many times its share of a sketch, so that thousands of them send the leader little. */
    private static final int SPARE = 3;

    private static final int LEAST_HASHES = 16;

    private static final long STRETCH_ROWS = 1 << 15;
    private static final int NAME_DIGITS = 12;

    /** How much of a source's rows is sampled. */
    public enum Depth {
        /** What the scans give. */
        SCANNED,
        /** Also every stored column of those rows, which takes a second pass over each split. */
        WHOLE
    }

    private record Columns(List<Integer> indexes, SmallestHashes hashes) {}

    private final List<Column> columns;
    private final int hashes;
    private final SortedMap<String, Columns> scanned = new TreeMap<>();
    private final List<Integer> single;
    private final SortedMap<String, SmallestHashes> values = new TreeMap<>();
    private final Set<Source.PinnedFile> files = new LinkedHashSet<>();
    private final @Nullable WholeRows whole;
    private long passedRows;

    private RowSampler(Source source, List<Split> splits, List<Column> columns, Depth depth) {
        this.columns = columns;
        hashes = (int)
                Math.min(RowSample.ROW_HASHES, LEAST_HASHES + RowSample.ROW_HASHES * SPARE * shareOf(source, splits));
        Pins pins = new Pins(source);
        List<Integer> sampled = IntStream.range(0, columns.size())
                .boxed()
                .filter(index -> !pins.isFilename(columns.get(index).name()))
                .sorted(Comparator.comparing(this::nameOf))
                .toList();
        sampleTogether("", sampled);
        List<Integer> timeless = sampled.stream()
                .filter(index -> !SampledColumns.isTime(columns.get(index).type()))
                .toList();
        if (depth == Depth.WHOLE && !timeless.equals(sampled)) {
            sampleTogether(RowSample.TIMELESS, timeless);
        }
        List<Source.Field> read = Lists.map(sampled, index -> {
            Column column = columns.get(index);
            return new Source.Field(column.name(), column.type(), source.storedBytes(column.name()));
        });
        single = Lists.map(
                SampledColumns.among(withoutAmounts(source, read), SCANNED_IDS),
                field -> sampled.get(read.indexOf(field)));
        whole = depth == Depth.WHOLE
                ? new WholeRows(
                        new SmallestHashes(hashes),
                        new SmallestHashes(hashes),
                        name -> source.dialect().containsKey(KEY + Layout.keyOf(name)),
                        SampledColumns.among(withoutAmounts(source, source.fields()), STORED_IDS).stream()
                                .collect(toMap(
                                        field -> Layout.keyOf(field.name()), Source.Field::type, (first, _) -> first)),
                        this::valuesOf)
                : null;
    }

    private static List<Source.Field> withoutAmounts(Source source, List<Source.Field> fields) {
        return fields.stream()
                .filter(field -> SampledColumns.isTime(field.type())
                        || !source.dialect().containsKey(AMOUNT + Layout.keyOf(field.name())))
                .toList();
    }

    /** The source, with the fields that are no ids whatever their types. */
    public static Source withAmounts(Source source, List<String> fields) {
        SortedMap<String, String> dialect = new TreeMap<>(source.dialect());
        fields.forEach(field -> dialect.put(AMOUNT + Layout.keyOf(field), ""));
        return new Source(source.spec(), source.fields(), source.files(), dialect);
    }

    private void sampleTogether(String prefix, List<Integer> indexes) {
        if (!indexes.isEmpty()) {
            scanned.put(
                    prefix + shortHash(indexes.stream().map(this::nameOf).collect(joining(","))),
                    new Columns(indexes, new SmallestHashes(hashes)));
        }
    }

    /**
     * The source, with the wish that its scans sample it.
     *
     * @param keys fields whose values are sampled beside whole rows
     */
    public static Source ask(Source source, Depth depth, List<String> keys) {
        SortedMap<String, String> dialect = new TreeMap<>(source.dialect());
        dialect.put(DEPTH, depth.name());
        keys.forEach(key -> dialect.put(KEY + Layout.keyOf(key), ""));
        dialect.put(ROWS, Long.toString(source.rows()));
        return new Source(source.spec(), source.fields(), source.files(), dialect);
    }

    /**
     * A hash of the names of the columns that whole rows have.
     *
     * @param read the source with only the fields that its pipeline reads
     */
    public static String fieldsOf(Source source, Source read) {
        Pin first = new Pins(source).get(0);
        return shortHash(source.fields().stream()
                .filter(field ->
                        read.fields().contains(field) || !first.folderKeys().containsKey(Layout.keyOf(field.name())))
                .map(field -> Layout.keyOf(field.name()))
                .sorted()
                .collect(joining(",")));
    }

    /** The names of the columns that its files store. */
    public static List<String> namesOf(Source source) {
        Pin first = new Pins(source).get(0);
        return source.fields().stream()
                .map(field -> Layout.keyOf(field.name()))
                .filter(name -> !first.folderKeys().containsKey(name))
                .toList();
    }

    static Optional<RowSampler> ifAsked(Source source, List<Split> splits, List<Column> columns) {
        return Optional.ofNullable(source.dialect().get(DEPTH))
                .map(depth -> new RowSampler(source, splits, columns, Depth.valueOf(depth)));
    }

    /** @param batch passing rows of that file */
    void add(Source.PinnedFile file, Batch batch) {
        files.add(file);
        passedRows += batch.rows();
        List<Vector> vectors = new ArrayList<>(batch.vectors());
        single.forEach(
                index -> vectors.set(index, valuesOf(nameOf(index)).addValues(batch.vector(index), batch.rows())));
        scanned.values()
                .forEach(some ->
                        some.hashes.add(Hashes.ofRows(new Batch(batch.rows(), Lists.map(some.indexes, vectors::get)))));
    }

    /** Where whole rows go, if they are asked for. */
    Optional<WholeRows> whole() {
        return Optional.ofNullable(whole);
    }

    /**
     * @param inputRows those that the scan met, passing or not
     * @param finished false for a scan under a limit, which stops in the middle of a split
     */
    RowSample sample(long inputRows, boolean finished) {
        SortedMap<String, Sketch> together = new TreeMap<>();
        scanned.forEach((name, some) -> together.put(name, some.hashes.sketch()));
        SortedMap<String, Sketch> apart = new TreeMap<>();
        values.forEach((name, column) -> apart.put(name, column.sketch()));
        return new RowSample(
                whole == null ? null : finished ? whole.rows() : Sketch.UNKNOWN,
                together,
                apart,
                whole == null ? null : whole.keysIfAny(),
                new RowSample.Passed(passedRows, finished && passedRows == inputRows, stretches()));
    }

    /** Stretches of rows, each known by its file's size and fingerprint, whatever its name. */
    private Sketch stretches() {
        SmallestHashes smallest = new SmallestHashes(hashes);
        for (Source.PinnedFile file : files) {
            long first = Hashes.mix(file.bytes() + ((long) file.fingerprint().hashCode() << Integer.SIZE));
            long[] stretches = new long[(int) Math.ceilDiv(file.rows(), STRETCH_ROWS)];
            Arrays.setAll(stretches, stretch -> Hashes.mix(first + stretch));
            smallest.add(stretches);
        }
        return smallest.sketch();
    }

    private SmallestHashes valuesOf(String name) {
        return values.computeIfAbsent(name, _ -> new SmallestHashes(hashes));
    }

    private String nameOf(int index) {
        return SampledColumns.nameOf(
                columns.get(index).name(), columns.get(index).type());
    }

    private static String shortHash(String text) {
        return DigestUtils.sha256Hex(text).substring(0, NAME_DIGITS);
    }

    private static double shareOf(Source source, List<Split> splits) {
        double rows = 0;
        for (Split split : splits) {
            Source.PinnedFile file = source.files().get(split.file());
            rows += (double) file.rows() * (split.endPiece() - split.firstPiece()) / Math.max(1, file.pieces());
        }
        return rows / Math.max(1, Long.parseLong(source.dialect().getOrDefault(ROWS, "1")));
    }
}
