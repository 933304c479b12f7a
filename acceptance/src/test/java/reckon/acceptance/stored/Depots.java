package reckon.acceptance.stored;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.plan.ExpectedFile;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** An input and its pipeline, which change in one way at a time. */
final class Depots implements AutoCloseable {
    /** With fewer, admission does not look at the shelf. */
    private static final int SMALL_FILES = 33;

    private static final int PIECE_ROWS = 4096;
    private static final FileTime WRITTEN = FileTime.from(Instant.parse("2027-01-04T00:00:00Z"));
    private static final String LARGE = "events/large.parquet";

    enum Change {
        NOTHING,
        ADD,
        REMOVE,
        /** With the same size, footer and time. */
        CORRECT,
        /** Likewise, but with another footer. */
        CORRECT_SMALL,
        /** A new file gives a column a wider type. */
        WIDEN,
        FILTER,
        VARIABLE,
        MACRO,
        COLUMN,
        ZONE,
        CSV_OPTION,
        PARQUET_OPTION,
        /** A value that does not fit its type, in a row that the filter passes or in one that it drops. */
        SPOIL,
        WRONG_CHECKSUM,
        /** The file is corrected, and its list is not. */
        STALE_CHECKSUM,
        /** Another folder has the same paths, sizes and times. */
        ROOT
    }

    private final Path folder;
    private final Random random;
    private final Connection database;
    private final SortedMap<String, Integer> versions = new TreeMap<>();
    private Path root;
    private int kind = 3;
    private int leastLeg;
    private int macroLimit = 90;
    private String measure = "cents";
    private String zone = "UTC";
    private String nothing = "n/a";
    private boolean readsText;
    private String listed = "";

    Depots(Path folder, Random random) throws IOException, SQLException {
        this.folder = Files.createDirectories(folder);
        this.random = random;
        database = Databases.open(Databases.Settings.reading(List.of(folder)));
        root = folder.resolve("root-0");
        for (int file = 0; file < SMALL_FILES; file++) {
            versions.put("events/" + file + ".parquet", 0);
        }
        versions.put(LARGE, 0);
        writeAll();
    }

    Path root() {
        return root;
    }

    String zone() {
        return zone;
    }

    Map<String, String> variables() {
        return Map.of("leg", String.valueOf(leastLeg));
    }

    String sql() {
        return """
                CREATE MACRO is_light(kg) AS kg < %d;
                CREATE TABLE charges AS SELECT id, %s AS amount, typeof(tag) AS tag_type, tag::VARCHAR AS tag
                FROM read_parquet('events/*.parquet', union_by_name = true, binary_as_string = %s)
                WHERE kind = %d AND leg >= CAST(getvariable('leg') AS INTEGER) AND is_light(kg);
                CREATE TABLE remarks AS SELECT id, epoch(seen) AS seen, remark
                FROM read_csv('remarks.csv', header = true, nullstr = '%s',
                    columns = {id: 'INTEGER', kind: 'INTEGER', seen: 'TIMESTAMPTZ', remark: 'VARCHAR'})
                WHERE kind = 3;
                """.formatted(macroLimit, measure, readsText, kind, nothing);
    }

    /** Only the large file has a checksum. */
    List<ExpectedFile> list() {
        return versions.keySet().stream()
                .map(path -> new ExpectedFile(path, null, path.equals(LARGE) ? listed : null))
                .toList();
    }

    void apply(Change change) throws IOException, SQLException {
        List<String> small = new ArrayList<>(versions.keySet());
        small.remove(LARGE);
        String any = small.get(random.nextInt(small.size()));
        switch (change) {
            case NOTHING -> {}
            case ADD -> write("events/late-" + random.nextInt(1000) + ".parquet", 0);
            case REMOVE -> {
                versions.remove(any);
                Files.delete(root.resolve(any));
                write("events/other-" + random.nextInt(1000) + ".parquet", 0);
            }
            case CORRECT -> write(LARGE, versions.get(LARGE) + 1);
            case CORRECT_SMALL -> write(any, versions.get(any) + 1);
            case WIDEN -> {
                if (versions.remove("events/wide.parquet") == null) {
                    write("events/wide.parquet", 0);
                } else {
                    Files.delete(root.resolve("events/wide.parquet"));
                }
            }
            case FILTER -> kind = 7 - kind;
            case VARIABLE -> leastLeg = 1 - leastLeg;
            case MACRO -> macroLimit = 140 - macroLimit;
            case COLUMN -> measure = measure.equals("cents") ? "fee" : "cents";
            case ZONE -> zone = zone.equals("UTC") ? "Asia/Tokyo" : "UTC";
            case CSV_OPTION -> nothing = nothing.equals("n/a") ? "none" : "n/a";
            case PARQUET_OPTION -> readsText = !readsText;
            case SPOIL -> writeRemarks(random.nextInt(2) + 2);
            case WRONG_CHECKSUM -> listed = "0".repeat(64);
            case STALE_CHECKSUM -> {
                String before = listed;
                write(LARGE, versions.get(LARGE) + 1);
                listed = before;
            }
            case ROOT -> {
                root = folder.resolve("root-" + random.nextInt(1_000_000));
                versions.replaceAll((_, version) -> version + 1);
                writeAll();
            }
        }
        awaitTick();
    }

    /** Takes away whatever fails a run. */
    void mend() throws IOException {
        listed = checksum();
        writeRemarks(-1);
    }

    /** Nothing is stored of a file whose folder's clock has not moved on. */
    static void awaitTick() {
        for (long end = System.currentTimeMillis() + 60; System.currentTimeMillis() < end; ) {
            LockSupport.parkNanos(10_000_000);
        }
    }

    private void writeAll() throws IOException, SQLException {
        Files.createDirectories(root.resolve("events"));
        for (var file : Map.copyOf(versions).entrySet()) {
            write(file.getKey(), file.getValue());
        }
        writeRemarks(-1);
        awaitTick();
    }

    /** Each version has the same values in each piece, in other rows. */
    private void write(String path, int version) throws IOException, SQLException {
        versions.put(path, version);
        int rows = path.equals(LARGE) ? 3 * PIECE_ROWS : 200;
        int piece = Math.min(rows, PIECE_ROWS);
        Databases.execute(database, """
                COPY (SELECT %1$d + i AS id, (i %% 25)::INTEGER AS kind, (i // 25 %% 2)::INTEGER AS leg, (i %% 97)::INTEGER AS kg,
                             (i // %2$d * %2$d + (i + %3$d) %% %2$d)::%4$s AS cents, (7 * i)::INTEGER AS fee,
                             '\\xC3\\xA9'::BLOB AS tag, md5(i::VARCHAR) AS note
                      FROM range(%5$d) t(i) ORDER BY i)
                TO %6$s (COMPRESSION uncompressed, ROW_GROUP_SIZE %7$d)""".formatted(
                        Math.abs(path.hashCode() % 1000) * 100_000L,
                        piece,
                        version,
                        path.contains("wide") ? "DECIMAL(30, 2)" : "INTEGER",
                        rows,
                        Sql.literal(root.resolve(path).toString()),
                        PIECE_ROWS));
        Files.setLastModifiedTime(root.resolve(path), WRITTEN);
        if (path.equals(LARGE)) {
            listed = checksum();
        }
    }

    private String checksum() throws IOException {
        return DigestUtils.sha256Hex(Files.readAllBytes(root.resolve(LARGE)));
    }

    private void writeRemarks(int badRow) throws IOException {
        StringBuilder text = new StringBuilder("id,kind,seen,remark\n");
        for (int row = 0; row < 300; row++) {
            text.append("%d,%d,%s,%s\n"
                    .formatted(
                            row,
                            row % 25,
                            row == badRow ? "soon" : "2027-01-04 12:00:00",
                            row % 2 == 0 ? "n/a" : "none"));
        }
        Files.setLastModifiedTime(Files.writeString(root.resolve("remarks.csv"), text), WRITTEN);
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}
