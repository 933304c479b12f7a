package reckon.input.pin;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.format.AgreedFile;
import reckon.input.format.Dialect;
import reckon.input.format.FolderKeys;
import reckon.input.format.Layout;
import reckon.input.format.Pin;
import reckon.input.format.ReadOptions;
import reckon.input.store.Fingerprint;
import reckon.input.store.Origin;
import reckon.plan.FileRead;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.sql.Sql;

/** Packs what readers need into a source's {@link Pinning}. A task decodes only what concerns its own files. */
public final class Pins {
    private static final int RADIX = 36;
    private static final int LAYOUT_DIGITS = 4;
    private static final int TIME_DIGITS = 9;
    private static final int CHECKSUM_DIGITS = 7;
    private static final int MAX_DECODED = 256;
    /** Every task of a run needs the same few layouts. */
    private static final Map<String, Layout> DECODED = new ConcurrentHashMap<>();

    private final Source source;
    private final List<String> older;

    /** By their numbers, since finding one by its long text takes as long as the rest of a pin. */
    private final Map<Integer, Layout> layouts = new ConcurrentHashMap<>();

    public Pins(Source source) {
        this.source = source;
        String ages = source.pinning() instanceof Pinning.OfFiles files
                ? files.index().copies().older()
                : "";
        older = ages.isEmpty() ? List.of() : List.of(ages.split(";", -1));
    }

    public static Pinning.Index indexOf(List<AgreedFile> files, ReadOptions options, boolean hive) {
        List<String> layouts = new ArrayList<>();
        IdentityHashMap<Layout, Integer> numbers = new IdentityHashMap<>();
        StringBuilder index = new StringBuilder();
        int lastNumber = -1;
        long lastTime = 0;
        String line = "";
        for (AgreedFile file : files) {
            Integer number = numbers.get(file.layout());
            if (number == null) {
                number = numbers.size();
                numbers.put(file.layout(), number);
                layouts.add(Json.TEXT.writeValueAsString(file.layout()));
            }
            long time = file.times().getFirst();
            // In a bucket, all files of a layout have the same line.
            if (number != lastNumber || time != lastTime) {
                line = digits(number, LAYOUT_DIGITS) + digits(time, TIME_DIGITS);
                lastNumber = number;
                lastTime = time;
            }
            index.append(line);
        }
        String older = files.stream().anyMatch(file -> file.times().size() > 1)
                ? files.stream().map(Pins::olderCopies).collect(Collectors.joining(";"))
                : "";
        long stamps = files.stream()
                .filter(file -> file.origin().stamp() != 0 && file.file().bytes() > Fingerprint.WHOLE_BYTES)
                .mapToLong(
                        file -> shareOfStamps(file.file().path(), file.origin().stamp()))
                .sum();
        // Where only some files lie in such folders, a column that one lacks is its folder's key rather than NULL.
        boolean fillsGaps = options.unionByName()
                && !options.has("hive_partitioning")
                && files.stream().anyMatch(file -> file.file().path().contains("="));
        return new Pinning.Index(
                layouts,
                index.toString(),
                options.filenameColumn().orElse(null),
                hive || fillsGaps,
                options.unionByName(),
                new Pinning.Copies(older, Long.toHexString(stamps)));
    }

    /** What a large file adds to {@link #stampsOf}. */
    public static long shareOfStamps(String path, long stamp) {
        return stamp * (Origin.hashOf(path) | 1);
    }

    private static String olderCopies(AgreedFile file) {
        return file.times().stream()
                .skip(1)
                .map(time -> Long.toString(Pin.clamped(file.times().getFirst()) - Pin.clamped(time), RADIX))
                .collect(Collectors.joining(","));
    }

    /** @param files in the order of their source */
    public static Pinning ofRuns(Pinning.Index index, List<PublishedFile> files) {
        SortedMap<String, String> runs = new TreeMap<>();
        files.forEach(file -> runs.put(folderOf(file.path()), file.key()));
        return new Pinning.FromRuns(
                index,
                checksums(files, OutputFile::checksum),
                checksums(
                        files,
                        file -> file.outline() == null ? null : file.outline().footerChecksum()),
                runs);
    }

    private static String checksums(List<PublishedFile> files, Function<OutputFile, @Nullable Integer> checksum) {
        return files.stream()
                .map(file -> checksum.apply(file.written()))
                .map(crc -> crc == null
                        ? " ".repeat(CHECKSUM_DIGITS)
                        : digits(Integer.toUnsignedLong(crc), CHECKSUM_DIGITS))
                .collect(Collectors.joining());
    }

    private static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    private Optional<Pinning.FromRuns> fromRuns() {
        return source.pinning() instanceof Pinning.FromRuns runs ? Optional.of(runs) : Optional.empty();
    }

    /** The key of the run that published a file. */
    public Optional<String> runOf(int file) {
        return fromRuns()
                .map(all -> all.runs().get(folderOf(source.files().get(file).path())));
    }

    /** Of all the bytes that a file was published with. */
    public Optional<Integer> checksumOf(int file) {
        return checksumOf(Pinning.FromRuns::checksums, file);
    }

    public Optional<Integer> footerChecksumOf(int file) {
        return checksumOf(Pinning.FromRuns::footers, file);
    }

    private Optional<Integer> checksumOf(Function<Pinning.FromRuns, String> kind, int file) {
        return fromRuns()
                .map(kind)
                .map(all -> all.substring(file * CHECKSUM_DIGITS, (file + 1) * CHECKSUM_DIGITS))
                .filter(digits -> !digits.isBlank())
                .map(digits -> Integer.parseUnsignedInt(digits, RADIX));
    }

    public static Source withDialects(Source source, UnaryOperator<Dialect> change) {
        if (!(source.pinning() instanceof Pinning.OfFiles files)) {
            return source;
        }
        Pinning.Index old = files.index();
        List<String> changed = Lists.map(old.layouts(), text -> {
            Layout layout = Json.TEXT.readValue(text, Layout.class);
            Dialect dialect = change.apply(layout.dialect());
            return dialect.equals(layout.dialect())
                    ? text
                    : Json.TEXT.writeValueAsString(new Layout(layout.fields(), dialect));
        });
        return source.with(files.with(
                new Pinning.Index(changed, old.files(), old.filename(), old.hive(), old.unionByName(), old.copies())));
    }

    public static Source withAnyCopy(Source source) {
        return with(
                source,
                old -> new Pinning.Copies(
                        old.older(), old.stamps(), true, old.vouched(), old.vouchers(), old.compared()));
    }

    /** @param times by file, of the only copy that may be read */
    public static Source withVouchedCopies(Source source, Map<Integer, Long> times) {
        return with(source, old -> {
            SortedMap<Integer, Long> vouched = new TreeMap<>(old.vouched());
            times.forEach((file, time) -> vouched.put(file, Pin.clamped(time)));
            return new Pinning.Copies(
                    old.older(), old.stamps(), old.anyWillDo(), vouched, old.vouchers(), old.compared());
        });
    }

    /** @param more by path, each a {@link FileRead} as JSON */
    public static Source withVouchers(Source source, Map<String, String> more) {
        return with(source, old -> {
            SortedMap<String, String> vouchers = new TreeMap<>(old.vouchers());
            vouchers.putAll(more);
            return new Pinning.Copies(
                    old.older(), old.stamps(), old.anyWillDo(), old.vouched(), vouchers, old.compared());
        });
    }

    public static Source withCompared(Source source, SortedMap<String, Pinning.Compared> compared) {
        return with(
                source,
                old -> new Pinning.Copies(
                        old.older(), old.stamps(), old.anyWillDo(), old.vouched(), old.vouchers(), compared));
    }

    /** By path. */
    public static Map<String, Pinning.Compared> comparedIn(Source source) {
        return copiesOf(source).map(Pinning.Copies::compared).orElseGet(TreeMap::new);
    }

    /** A source of just these files, each pinned as it is here. They must be delivered ones that every worker can read. */
    public static Source only(Source source, List<Integer> files) {
        Pinning.Delivered pinning = (Pinning.Delivered) source.pinning();
        Pinning.Index all = pinning.index();
        int width = LAYOUT_DIGITS + TIME_DIGITS;
        String lines = files.stream()
                .map(file -> all.files().substring(file * width, (file + 1) * width))
                .collect(Collectors.joining());
        return source.withFiles(Lists.map(files, source.files()::get))
                .with(pinning.with(new Pinning.Index(
                        all.layouts(), lines, all.filename(), all.hive(), all.unionByName(), all.copies())));
    }

    private static Source with(Source source, UnaryOperator<Pinning.Copies> change) {
        return source.pinning() instanceof Pinning.OfFiles files
                ? source.with(
                        files.with(files.index().with(change.apply(files.index().copies()))))
                : source;
    }

    private static Optional<Pinning.Copies> copiesOf(Source source) {
        return source.pinning() instanceof Pinning.OfFiles files
                ? Optional.of(files.index().copies())
                : Optional.empty();
    }

    public static Optional<FileRead> voucherOf(Source source, String path) {
        return copiesOf(source)
                .map(copies -> copies.vouchers().get(path))
                .map(json -> Json.TEXT.readValue(json, FileRead.class));
    }

    public static Optional<String> stampsOf(Source source) {
        return copiesOf(source).map(Pinning.Copies::stamps);
    }

    public boolean takesAnyCopy() {
        return index().copies().anyWillDo();
    }

    private List<Long> readableTimesOf(int file) {
        Pinning.Copies copies = index().copies();
        Long vouched = copies.vouched().get(file);
        return vouched != null ? List.of(vouched) : copies.anyWillDo() ? List.of() : timesOf(file);
    }

    /** When the copies of a file were written, the newest first. */
    public List<Long> timesOf(int file) {
        int start = file * (LAYOUT_DIGITS + TIME_DIGITS) + LAYOUT_DIGITS;
        long newest = Long.parseLong(index().files(), start, start + TIME_DIGITS, RADIX);
        if (older.isEmpty() || older.get(file).isEmpty()) {
            return List.of(newest);
        }
        Stream<String> ages = Stream.of(older.get(file).split(","));
        return Stream.concat(Stream.of(newest), ages.map(age -> newest - Long.parseLong(age, RADIX)))
                .toList();
    }

    public Pin get(int file) {
        Source.PinnedFile pinned = source.files().get(file);
        int start = file * (LAYOUT_DIGITS + TIME_DIGITS);
        int time = start + LAYOUT_DIGITS;
        Layout layout = layouts.computeIfAbsent(
                Integer.parseInt(index().files(), start, time, RADIX),
                number -> decode(index().layouts().get(number)));
        SortedMap<String, String> constants =
                new TreeMap<>(TableExtras.of(source, file).constants());
        SortedMap<String, String> folderKeys = new TreeMap<>();
        if (readsFolderKeys()) {
            FolderKeys.keysOf(pinned.path()).forEach((name, value) -> folderKeys.put(Layout.keyOf(name), value));
        }
        String filename = index().filename();
        if (filename != null) {
            String prefix = source.spec().published() ? "published/" : "";
            constants.put(Layout.keyOf(filename), Sql.literal(prefix + pinned.path()));
        }
        if (source.spec() instanceof SourceSpec.Claimed) {
            constants.put(Claims.HOLDER, Sql.literal(runOf(file).orElseThrow()));
        }

        return new Pin(
                source.spec().format(),
                pinned,
                readableTimesOf(file),
                layout,
                constants,
                folderKeys,
                index().unionByName());
    }

    public boolean isFilename(String column) {
        return column.equalsIgnoreCase(
                source.pinning() instanceof Pinning.OfFiles files
                        ? files.index().filename()
                        : null);
    }

    private static Layout decode(String json) {
        if (DECODED.size() > MAX_DECODED) {
            DECODED.clear();
        }
        return DECODED.computeIfAbsent(json, _ -> Json.TEXT.readValue(json, Layout.class));
    }

    public boolean readsFolderKeys() {
        return index().hive();
    }

    private Pinning.Index index() {
        return ((Pinning.OfFiles) source.pinning()).index();
    }

    private static String digits(long value, int count) {
        String digits = Long.toString(Math.clamp(value, 0, Math.powExact((long) RADIX, count) - 1), RADIX);
        return "0".repeat(count - digits.length()) + digits;
    }
}
