package reckon.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What SQL, listings and plans know of a file format. All else is up to its reader, a {@code reckon.input.format.FileFormat}.
 * There is one object for each format.
 */
public final class Format {
    /** It is also that of published tables and of Iceberg's. */
    public static final Format PARQUET = new Format(
            "PARQUET",
            Shape.COLUMNS,
            List.of("read_parquet", "parquet_scan"),
            "parquet",
            "(parquet|parq|pq)(\\.(gz|gzip|snappy|zst|zstd))?");

    public static final Format CSV = new Format(
            "CSV", Shape.LINES, List.of("read_csv", "read_csv_auto"), "[ct]sv(\\.gz|\\.zst)?", "csv(\\.(gz|zst))?");

    public enum Shape {
        /** Typed columns, of which a scan fetches only those that it needs. */
        COLUMNS,
        /** Typed records, which a scan fetches whole. */
        RECORDS,
        /** Text. Any value may not fit its type, and a file that is cut short or still grows may look whole. */
        LINES
    }

    /** Each format's reader is named in {@code META-INF/services}, under this interface. */
    public interface Reader {
        Format format();
    }

    private static final class Known {
        static final List<Reader> READERS = ServiceLoader.load(Reader.class, Reader.class.getClassLoader()).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        /** A pipeline can be bound and planned for these two without their readers. */
        static final List<Format> FORMATS = Stream.concat(
                        Stream.of(PARQUET, CSV), READERS.stream().map(Reader::format))
                .distinct()
                .toList();
    }

    private final String name;
    private final Shape shape;
    private final List<String> functions;
    private final Pattern asTable;
    private final Pattern inFolder;

    /**
     * @param name as plans and messages have it
     * @param functions those of SQL that read it, the usual one first
     * @param tableEndings a pattern for the endings by which {@code FROM 'a.csv'} reads it without a function
     * @param fileEndings one for those that its files have in a folder that is read whole
     */
    public Format(String name, Shape shape, List<String> functions, String tableEndings, String fileEndings) {
        this.name = name;
        this.shape = shape;
        this.functions = functions;
        asTable = Pattern.compile("(?is).*\\.(" + tableEndings + ")");
        inFolder = Pattern.compile("(?i)\\.(" + fileEndings + ")\\z");
    }

    public static List<Format> all() {
        return Known.FORMATS;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Format named(String name) {
        return all().stream()
                .filter(format -> format.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("this release has no format " + name));
    }

    public static Optional<Format> readBy(String function) {
        return all().stream()
                .filter(format -> format.functions.contains(function))
                .findFirst();
    }

    /** That of a path which stands where SQL has a table. */
    public static Optional<Format> ofTableNamed(String path) {
        return all().stream()
                .filter(format -> format.asTable.matcher(path).matches())
                .findFirst();
    }

    public Reader reader() {
        for (Reader reader : Known.READERS) {
            if (reader.format() == this) {
                return reader;
            }
        }
        throw new IllegalStateException("no reader of " + name + " is on the class path");
    }

    @JsonValue
    public String name() {
        return name;
    }

    public String function() {
        return functions.getFirst();
    }

    public boolean isText() {
        return shape == Shape.LINES;
    }

    public boolean isColumnar() {
        return shape == Shape.COLUMNS;
    }

    public boolean hasEnding(String path) {
        return inFolder.matcher(path).find();
    }

    @Override
    public String toString() {
        return name;
    }
}
