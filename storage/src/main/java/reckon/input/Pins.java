package reckon.input;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import reckon.plan.Json;
import reckon.plan.Source;
import reckon.sql.Sql;

/** Keeps what readers need in {@link Source#dialect}. A task decodes only what concerns its own files. */
final class Pins {
    private static final String FILES = "files";
    private static final String LAYOUT = "layout.";
    private static final String FILENAME = "filename";
    private static final String HIVE = "hive";
    private static final String UNION = "union_by_name";
    private static final int RADIX = 36;
    private static final int LAYOUT_DIGITS = 4;
    private static final int TIME_DIGITS = 9;
    private static final int MAX_DECODED = 256;
    /** Every task of a run needs the same few layouts. */
    private static final Map<String, Layout> DECODED = new ConcurrentHashMap<>();

    private final Source source;

    Pins(Source source) {
        this.source = source;
    }

    static SortedMap<String, String> dialectOf(List<AgreedFile> files, ReadOptions options, boolean hive) {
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
            index.append(digits(number, LAYOUT_DIGITS)).append(digits(file.modifiedMillis(), TIME_DIGITS));
        }
        dialect.put(FILES, index.toString());
        options.filenameColumn().ifPresent(name -> dialect.put(FILENAME, name));
        // Where only some files lie in such folders, a column that one lacks is its folder's key rather than NULL.
        boolean fillsGaps = options.unionByName()
                && !options.has("hive_partitioning")
                && files.stream().anyMatch(file -> file.file().path().contains("="));
        dialect.put(HIVE, Boolean.toString(hive || fillsGaps));
        dialect.put(UNION, Boolean.toString(options.unionByName()));
        return dialect;
    }

    Pin get(int file) {
        Source.PinnedFile pinned = source.files().get(file);
        int start = file * (LAYOUT_DIGITS + TIME_DIGITS);
        int time = start + LAYOUT_DIGITS;
        Layout layout = decode(entry(LAYOUT + Integer.parseInt(entry(FILES), start, time, RADIX)));
        SortedMap<String, String> constants = new TreeMap<>();
        SortedMap<String, String> folderKeys = new TreeMap<>();
        if (Boolean.parseBoolean(entry(HIVE))) {
            HivePartitions.keysOf(pinned.path()).forEach((name, value) -> folderKeys.put(Layout.keyOf(name), value));
        }
        if (source.dialect().containsKey(FILENAME)) {
            String prefix = source.spec().published() ? "published/" : "";
            constants.put(Layout.keyOf(entry(FILENAME)), Sql.literal(prefix + pinned.path()));
        }
        long modifiedMillis = Long.parseLong(entry(FILES), time, time + TIME_DIGITS, RADIX);
        return new Pin(
                source.spec().format(),
                pinned,
                modifiedMillis,
                layout,
                constants,
                folderKeys,
                Boolean.parseBoolean(entry(UNION)));
    }

    boolean isFilename(String column) {
        return column.equalsIgnoreCase(source.dialect().get(FILENAME));
    }

    private static Layout decode(String json) {
        if (DECODED.size() > MAX_DECODED) {
            DECODED.clear();
        }
        return DECODED.computeIfAbsent(json, _ -> Json.TEXT.readValue(json, Layout.class));
    }

    private String entry(String key) {
        return Objects.requireNonNull(source.dialect().get(key), "the source was not pinned by a Catalog");
    }

    private static String digits(long value, int count) {
        String digits = Long.toString(Math.clamp(value, 0, Math.powExact((long) RADIX, count) - 1), RADIX);
        return "0".repeat(count - digits.length()) + digits;
    }
}
