package reckon.input;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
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
import reckon.plan.Type;
import reckon.plan.night.RowSample;
import reckon.plan.night.Sketch;

/** Takes one scan's part of a {@link RowSample}, from the batches that it gives anyway. */
public final class RowSampler {
    private static final String DEPTH = "sample";
    /** A worker decodes only its own files of a plan, so it cannot add them up. */
    private static final String ROWS = "sample.rows";

    private static final String KEY = "sample.key.";

    private static final int SINGLE_COLUMNS = 4;
    /** A task reports so many times its share of a sketch, so that thousands of them send the leader little. */
    private static final int SPARE = 3;

    private static final int LEAST_HASHES = 16;

    private static final long STRETCH_ROWS = 1 << 15;
    private static final int NAME_DIGITS = 12;
    private static final Set<Type.Kind> INTEGERS =
            EnumSet.of(Type.Kind.TINYINT, Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT);

    /** How much of a source's rows is sampled. */
    public enum Depth {
        /** What the scans give. */
        SCANNED,
        /** Also every stored column of every row, which takes a second pass over each split. */
        WHOLE
    }

    private final List<Column> columns;
    private final List<Integer> sampled;
    private final SmallestHashes scanned;
    private final SortedMap<Integer, SmallestHashes> single = new TreeMap<>();
    private final @Nullable WholeRows whole;

    private RowSampler(Source source, List<Split> splits, List<Column> columns, Depth depth) {
        this.columns = columns;
        Pins pins = new Pins(source);
        sampled = IntStream.range(0, columns.size())
                .boxed()
                .filter(index -> !pins.isFilename(columns.get(index).name()))
                .sorted(Comparator.comparing(this::nameOf))
                .toList();
        double share = shareOf(source, splits);
        scanned = sketchOf(RowSample.ROW_HASHES, share);
        whole = depth == Depth.WHOLE
                ? new WholeRows(
                        sketchOf(RowSample.ROW_HASHES, share),
                        sketchOf(RowSample.ROW_HASHES, share),
                        name -> source.dialect().containsKey(KEY + Layout.keyOf(name)))
                : null;
        // The columns that take the most room tell the most about a row.
        sampled.stream()
                .sorted(Comparator.comparingLong(
                        index -> -source.storedBytes(columns.get(index).name())))
                .limit(SINGLE_COLUMNS)
                .forEach(index -> single.put(index, sketchOf(RowSample.COLUMN_HASHES, share)));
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

    /** Stretches of rows, each known by its file's size and fingerprint. It needs no scan, and ignores names. */
    public static Sketch filesOf(Source source) {
        SmallestHashes smallest = new SmallestHashes(RowSample.COLUMN_HASHES);
        for (Source.PinnedFile file : source.files()) {
            long first = Hashes.mix(file.bytes() + ((long) file.fingerprint().hashCode() << Integer.SIZE));
            long[] stretches = new long[(int) Math.ceilDiv(file.rows(), STRETCH_ROWS)];
            Arrays.setAll(stretches, stretch -> Hashes.mix(first + stretch));
            smallest.add(stretches);
        }
        return smallest.sketch();
    }

    static Optional<RowSampler> ifAsked(Source source, List<Split> splits, List<Column> columns) {
        return Optional.ofNullable(source.dialect().get(DEPTH))
                .map(depth -> new RowSampler(source, splits, columns, Depth.valueOf(depth)));
    }

    void add(Batch batch) {
        List<Vector> vectors = new ArrayList<>(batch.vectors());
        single.forEach((index, values) -> {
            vectors.set(index, Hashes.summary(batch.vector(index), batch.rows()));
            values.add(Hashes.ofRows(new Batch(batch.rows(), List.of(vectors.get(index)))));
        });
        scanned.add(Hashes.ofRows(new Batch(batch.rows(), Lists.map(sampled, vectors::get))));
    }

    /** Where whole rows go, if they are asked for. */
    Optional<WholeRows> whole() {
        return Optional.ofNullable(whole);
    }

    RowSample sample() {
        SortedMap<String, Sketch> values = new TreeMap<>();
        single.forEach((index, hashes) -> values.put(nameOf(index), hashes.sketch()));
        String all = shortHash(sampled.stream().map(this::nameOf).collect(joining(",")));
        return new RowSample(
                whole == null ? null : whole.rows().sketch(),
                new TreeMap<>(sampled.isEmpty() ? Map.of() : Map.of(all, scanned.sketch())),
                values,
                whole == null ? null : whole.keysIfAny());
    }

    /** Integers hash alike whatever their width. */
    private String nameOf(int index) {
        Column column = columns.get(index);
        return Layout.keyOf(column.name())
                + (INTEGERS.contains(column.type().kind())
                        ? ""
                        : " " + column.type().sql());
    }

    private static String shortHash(String text) {
        return DigestUtils.sha256Hex(text).substring(0, NAME_DIGITS);
    }

    private static SmallestHashes sketchOf(int size, double share) {
        return new SmallestHashes((int) Math.min(size, LEAST_HASHES + size * SPARE * share));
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
