package reckon.input.pin;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.catalog.AgreedFile;
import reckon.input.catalog.HivePartitions;
import reckon.input.catalog.PublishedFile;
import reckon.input.catalog.ReadOptions;
import reckon.input.site.Layout;
import reckon.input.site.Origin;
import reckon.input.table.TableSource;
import reckon.plan.Json;
import reckon.plan.Source;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.plan.night.FileRead;
import reckon.sql.Sql;

/** Keeps what readers need in {@link Source#dialect}. A task decodes only what concerns its own files. */
public final class Pins {
    private static final String FILES = "files";
    /** For each file, by how much its other copies are older than the newest. Without this key, none is. */
    private static final String OLDER = "older";
    /** A hash of the stamps of the files that a fingerprint covers only in part. */
    private static final String STAMPS = "stamps";
    /** Set if what is read will be compared with a record, so that any copy of a file will do. */
    private static final String ANY_COPY = "any_copy";

    /** For a file whose copy here was vouched for, the time that this copy had then. */
    private static final String VOUCHED = "vouched.";

    /** By path, a reading of all of a pinned copy, where admission has taken one. */
    private static final String VOUCHER = "voucher.";

    /** For each published file, the checksum of its manifest, or blanks if that has none. */
    private static final String CHECKSUMS = "checksums";

    /** Likewise, of its footer. */
    private static final String FOOTERS = "footers";

    /** For each folder of published files, the key of its run. */
    private static final String RUN = "run.";

    private static final String LAYOUT = "layout.";
    private static final String FILENAME = "filename";
    private static final String HIVE = "hive";
    private static final String UNION = "union_by_name";
    private static final int RADIX = 36;
    private static final int LAYOUT_DIGITS = 4;
    private static final int TIME_DIGITS = 9;
    private static final int CHECKSUM_DIGITS = 7;
    private static final int MAX_DECODED = 256;
    /** Every task of a run needs the same few layouts. */
    private static final Map<String, Layout> DECODED = new ConcurrentHashMap<>();

    private final Source source;
    private final List<String> older;

    public Pins(Source source) {
        this.source = source;
        older = source.dialect().containsKey(OLDER) ? List.of(entry(OLDER).split(";", -1)) : List.of();
    }

    public static SortedMap<String, String> dialectOf(List<AgreedFile> files, ReadOptions options, boolean hive) {
        SortedMap<String, String> dialect = new TreeMap<>();
        IdentityHashMap<Layout, Integer> numbers = new IdentityHashMap<>();
        StringBuilder index = new StringBuilder();
        for (AgreedFile file : files) {
            Integer number = numbers.get(file.layout());
            if (number == null) {
                number = numbers.size();
                numbers.put(file.layout(), number);
                dialect.put(LAYOUT + number, Json.TEXT.writeValueAsString(file.layout()));
            }
            index.append(digits(number, LAYOUT_DIGITS))
                    .append(digits(file.times().getFirst(), TIME_DIGITS));
        }
        dialect.put(FILES, index.toString());
        if (files.stream().anyMatch(file -> file.times().size() > 1)) {
            dialect.put(OLDER, files.stream().map(Pins::olderCopies).collect(Collectors.joining(";")));
        }
        dialect.put(
                STAMPS,
                Long.toHexString(files.stream()
                        .filter(file -> file.file().bytes() > Fingerprint.WHOLE_BYTES)
                        .mapToLong(file -> file.origin().stamp()
                                * (Origin.hashOf(file.file().path()) | 1))
                        .sum()));
        options.filenameColumn().ifPresent(name -> dialect.put(FILENAME, name));
        // Where only some files lie in such folders, a column that one lacks is its folder's key rather than NULL.
        boolean fillsGaps = options.unionByName()
                && !options.has("hive_partitioning")
                && files.stream().anyMatch(file -> file.file().path().contains("="));
        dialect.put(HIVE, Boolean.toString(hive || fillsGaps));
        dialect.put(UNION, Boolean.toString(options.unionByName()));
        return dialect;
    }

    private static String olderCopies(AgreedFile file) {
        return file.times().stream()
                .skip(1)
                .map(time -> Long.toString(clamped(file.times().getFirst()) - clamped(time), RADIX))
                .collect(Collectors.joining(","));
    }

    /** @param files in the order of their source */
    public static void keepChecksums(List<PublishedFile> files, SortedMap<String, String> dialect) {
        dialect.put(CHECKSUMS, checksums(files, OutputFile::checksum));
        dialect.put(
                FOOTERS,
                checksums(
                        files,
                        file -> file.outline() == null ? null : file.outline().footerChecksum()));
        files.forEach(file -> dialect.put(runOf(file.path()), file.key()));
    }

    private static String checksums(List<PublishedFile> files, Function<OutputFile, @Nullable Integer> checksum) {
        return files.stream()
                .map(file -> checksum.apply(file.written()))
                .map(crc -> crc == null
                        ? " ".repeat(CHECKSUM_DIGITS)
                        : digits(Integer.toUnsignedLong(crc), CHECKSUM_DIGITS))
                .collect(Collectors.joining());
    }

    private static String runOf(String path) {
        return RUN + path.substring(0, path.lastIndexOf('/') + 1);
    }

    /** The key of the run that published a file. */
    public Optional<String> runOf(int file) {
        return Optional.ofNullable(
                source.dialect().get(runOf(source.files().get(file).path())));
    }

    /** Of all the bytes that a file was published with. */
    public Optional<Integer> checksumOf(int file) {
        return checksumOf(CHECKSUMS, file);
    }

    public Optional<Integer> footerChecksumOf(int file) {
        return checksumOf(FOOTERS, file);
    }

    private Optional<Integer> checksumOf(String kind, int file) {
        return Optional.ofNullable(source.dialect().get(kind))
                .map(all -> all.substring(file * CHECKSUM_DIGITS, (file + 1) * CHECKSUM_DIGITS))
                .filter(digits -> !digits.isBlank())
                .map(digits -> Integer.parseUnsignedInt(digits, RADIX));
    }

    public static Source withAnyCopy(Source source) {
        SortedMap<String, String> dialect = new TreeMap<>(source.dialect());
        dialect.put(ANY_COPY, "");
        return new Source(source.spec(), source.fields(), source.files(), dialect);
    }

    /** @param times by file, of the only copy that may be read */
    public static Source withVouchedCopies(Source source, Map<Integer, Long> times) {
        SortedMap<String, String> dialect = new TreeMap<>(source.dialect());
        times.forEach((file, time) -> dialect.put(VOUCHED + file, Long.toString(clamped(time))));
        return new Source(source.spec(), source.fields(), source.files(), dialect);
    }

    /** @param vouchers by path, each a {@link FileRead} as JSON */
    public static Source withVouchers(Source source, Map<String, String> vouchers) {
        SortedMap<String, String> dialect = new TreeMap<>(source.dialect());
        vouchers.forEach((path, voucher) -> dialect.put(VOUCHER + path, voucher));
        return new Source(source.spec(), source.fields(), source.files(), dialect);
    }

    public static Optional<FileRead> voucherOf(Source source, String path) {
        return Optional.ofNullable(source.dialect().get(VOUCHER + path))
                .map(json -> Json.TEXT.readValue(json, FileRead.class));
    }

    private List<Long> readableTimesOf(int file) {
        if (source.dialect().containsKey(VOUCHED + file)) {
            return List.of(Long.parseLong(entry(VOUCHED + file)));
        }
        return source.dialect().containsKey(ANY_COPY) ? List.of() : timesOf(file);
    }

    public static Optional<String> stampsOf(Source source) {
        return Optional.ofNullable(source.dialect().get(STAMPS));
    }

    /** When the copies of a file were written, the newest first. */
    public List<Long> timesOf(int file) {
        int start = file * (LAYOUT_DIGITS + TIME_DIGITS) + LAYOUT_DIGITS;
        long newest = Long.parseLong(entry(FILES), start, start + TIME_DIGITS, RADIX);
        Stream<String> ages = older.isEmpty() || older.get(file).isEmpty()
                ? Stream.of()
                : Stream.of(older.get(file).split(","));
        return Stream.concat(Stream.of(newest), ages.map(age -> newest - Long.parseLong(age, RADIX)))
                .toList();
    }

    /** A time as it is kept. */
    public static long clamped(long millis) {
        return Math.clamp(millis, 0, Math.powExact((long) RADIX, TIME_DIGITS) - 1);
    }

    public Pin get(int file) {
        Source.PinnedFile pinned = source.files().get(file);
        int start = file * (LAYOUT_DIGITS + TIME_DIGITS);
        int time = start + LAYOUT_DIGITS;
        Layout layout = decode(entry(LAYOUT + Integer.parseInt(entry(FILES), start, time, RADIX)));
        SortedMap<String, String> constants =
                new TreeMap<>(TableSource.Extras.of(source, file).constants());
        SortedMap<String, String> folderKeys = new TreeMap<>();
        if (readsFolderKeys()) {
            HivePartitions.keysOf(pinned.path()).forEach((name, value) -> folderKeys.put(Layout.keyOf(name), value));
        }
        if (source.dialect().containsKey(FILENAME)) {
            String prefix = source.spec().published() ? "published/" : "";
            constants.put(Layout.keyOf(entry(FILENAME)), Sql.literal(prefix + pinned.path()));
        }
        if (source.spec().readsClaims()) {
            constants.put(Claims.HOLDER, Sql.literal(entry(runOf(pinned.path()))));
        }

        return new Pin(
                source.spec().format(),
                pinned,
                readableTimesOf(file),
                layout,
                constants,
                folderKeys,
                Boolean.parseBoolean(entry(UNION)));
    }

    public boolean isFilename(String column) {
        return column.equalsIgnoreCase(source.dialect().get(FILENAME));
    }

    private static Layout decode(String json) {
        if (DECODED.size() > MAX_DECODED) {
            DECODED.clear();
        }
        return DECODED.computeIfAbsent(json, _ -> Json.TEXT.readValue(json, Layout.class));
    }

    public boolean readsFolderKeys() {
        return Boolean.parseBoolean(entry(HIVE));
    }

    private String entry(String key) {
        return Objects.requireNonNull(source.dialect().get(key), "the source was not pinned by a Catalog");
    }

    private static String digits(long value, int count) {
        String digits = Long.toString(Math.clamp(value, 0, Math.powExact((long) RADIX, count) - 1), RADIX);
        return "0".repeat(count - digits.length()) + digits;
    }
}
