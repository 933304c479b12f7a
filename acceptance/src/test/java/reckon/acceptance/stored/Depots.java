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
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.plan.ExpectedFile;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.work.Scope;

/** An input and its pipeline, which change in one way at a time. */
final class Depots implements AutoCloseable {
    /** Those that are not Parquet. */
    static final int OTHER_FILES = 4;

    /** With fewer, admission does not look at the shelf. */
    private static final int SMALL_FILES = 34;

    private static final int PIECE_ROWS = 4096;
    private static final FileTime WRITTEN = FileTime.from(Instant.parse("2027-01-04T00:00:00Z"));
    private static final String NARROW = "events/0.parquet";
    private static final String LARGE = "events/large.parquet";

    enum Change {
        NOTHING,
        ADD,
        REMOVE,
        /** With the same size, footer and time. */
        CORRECT,
        /** Likewise, but with another footer. */
        CORRECT_SMALL,
        /** Or with another time. */
        CORRECT_LATER,
        /** Or with another size. */
        GROW,
        CORRECT_JSON,
        CORRECT_AVRO,
        EXCLUDE,
        PROJECT,
        BUILD,
        SWAP_COLUMNS,
        /** A column is a file's path, or the key of its folder. */
        ORIGIN,
        /** A file that lacks a column is refused. */
        BY_POSITION,
        /** A new file gives a column a wider type. */
        WIDEN,
        FILTER,
        VARIABLE,
        MACRO,
        COLUMN,
        /** A table is PARTITIONED BY another column. */
        PARTITIONS,
        ZONE,
        CSV_OPTION,
        PARQUET_OPTION,
        /** A value that does not fit its type, in a row that the filter passes or in one that it drops. */
        SPOIL,
        WRONG_CHECKSUM,
        /** The file is corrected, and its list is not. */
        STALE_CHECKSUM,
        /** Another folder has the same paths, sizes and times. */
        ROOT,
        ROOT_WITH_OLD_LIST,
        CHECKSUM_OF_ANOTHER;

        boolean mayFail() {
            return List.of(BY_POSITION, SPOIL, WRONG_CHECKSUM, STALE_CHECKSUM, ROOT_WITH_OLD_LIST, CHECKSUM_OF_ANOTHER)
                    .contains(this);
        }
    }

    private final Path folder;
    private final Function<Path, String> addressOf;
    private final Random random;
    private final Connection database;
    private final SortedMap<String, Integer> versions = new TreeMap<>();
    private Path root;
    private int kind = 3;
    private int leastLeg;
    private int macroLimit = 90;
    private String measure = "cents";
    private String partitions = "lot";
    private String zone = "UTC";
    private String nothing = "n/a";
    private boolean readsText;
    private String listed = "";
    private String copiesChecksum = "";
    private String excluded = "";
    private String project = "";
    private String build = "first";
    private boolean swaps;
    private boolean readsPath;
    private boolean byName = true;
    private boolean sumsUp = true;
    private int tolls;
    private int scales;

    /** @param addressOf where runs find the present files of a folder */
    Depots(Path folder, Function<Path, String> addressOf, Random random) throws IOException, SQLException {
        this.addressOf = addressOf;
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

    String rootWithExclusions() {
        return new Mounts(addressOf.apply(root), new TreeMap<>(), excluded.isEmpty() ? List.of() : List.of(excluded))
                .root();
    }

    Scope scope() {
        return new Scope(project, build, zone);
    }

    /** Of the table {@code charges}. */
    String partitions() {
        return partitions;
    }

    String zone() {
        return zone;
    }

    Map<String, String> variables() {
        return Map.of("leg", String.valueOf(leastLeg));
    }

    String sql() {
        return sql("'events/*.parquet'", "read_avro('scales.avro')");
    }

    /** The reference knows neither exclusions nor Avro. */
    String referenceSql() {
        List<String> paths = Lists.filter(List.copyOf(versions.keySet()), path -> !path.equals(excluded));
        return sql("[" + Sql.commas(paths, Sql::literal) + "]", """
                (SELECT i::INT AS id, (i %% 25)::INT AS kind, (i // 2 %% 5)::INT AS leg, ((7 * i + %d) %% 10)::INT AS cents
                 FROM range(1000) t(i))""".formatted(scales));
    }

    private String sql(String events, String weighings) {
        String words = "read_csv('origin=north/words.csv', header = false, columns = {%s}, %s)"
                .formatted(
                        swaps ? "b: 'VARCHAR', a: 'VARCHAR'" : "a: 'VARCHAR', b: 'VARCHAR'",
                        readsPath ? "hive_partitioning = false, filename = 'origin'" : "hive_partitioning = true");
        String values = sumsUp
                ? "sum(%s) AS amount, max(typeof(tag)) AS tag_type, max(tag::VARCHAR) AS tag"
                : "%s AS amount, typeof(tag) AS tag_type, tag::VARCHAR AS tag";
        return """
                CREATE MACRO is_light(kg) AS kg < %d;
                CREATE TABLE charges PARTITIONED BY (%s) AS SELECT id, id %% 3 AS lot, nullif(id %% 2, 0) AS odd, %s
                FROM read_parquet(%s, union_by_name = %s, binary_as_string = %s)
                WHERE kind = %d AND leg >= CAST(getvariable('leg') AS INTEGER) AND is_light(kg) %s;
                CREATE TABLE remarks AS SELECT id, epoch(seen) AS seen, remark
                FROM read_csv('remarks.csv', header = true, nullstr = '%s',
                    columns = {id: 'INTEGER', kind: 'INTEGER', seen: 'TIMESTAMPTZ', remark: 'VARCHAR'})
                WHERE kind = 3
                UNION ALL SELECT id, cents, NULL FROM read_json('tolls.jsonl', columns = {id: 'INTEGER', kind: 'INTEGER', cents: 'INTEGER'})
                WHERE kind = 3
                UNION ALL SELECT id, cents, NULL FROM (
                    FROM %s QUALIFY row_number() OVER (PARTITION BY id // 2, leg ORDER BY cents, id) = 1)
                WHERE kind = 3
                UNION ALL SELECT count(*), NULL, a || b || origin FROM %s GROUP BY ALL;
                """.formatted(
                        macroLimit,
                        partitions,
                        values.formatted(measure),
                        events,
                        byName,
                        readsText,
                        kind,
                        sumsUp ? "GROUP BY id" : "",
                        nothing,
                        weighings,
                        words);
    }

    /** Only the large file has a right checksum. */
    List<ExpectedFile> list() {
        return versions.keySet().stream()
                .map(path ->
                        new ExpectedFile(path, null, path.equals(LARGE) || path.equals(copiesChecksum) ? listed : null))
                .toList();
    }

    void apply(Change change) throws IOException, SQLException {
        List<String> small = new ArrayList<>(versions.keySet());
        small.removeAll(List.of(LARGE, NARROW, excluded));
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
            case CORRECT_LATER -> {
                write(LARGE, versions.get(LARGE) + 1);
                Files.setLastModifiedTime(root.resolve(LARGE), FileTime.fromMillis(WRITTEN.toMillis() + 5000));
            }
            case GROW -> write(any, versions.get(any), 300);
            case CORRECT_JSON -> writeTolls(++tolls);
            case CORRECT_AVRO -> writeScales(++scales);
            case EXCLUDE -> excluded = any;
            case PROJECT -> project += "p";
            case BUILD -> build += "b";
            case SWAP_COLUMNS -> swaps = !swaps;
            case ORIGIN -> readsPath = !readsPath;
            case BY_POSITION -> byName = false;
            case CHECKSUM_OF_ANOTHER -> copiesChecksum = any;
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
            case PARTITIONS -> partitions = partitions.equals("lot") ? "odd" : "lot";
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
            case ROOT, ROOT_WITH_OLD_LIST -> {
                String before = listed;
                root = folder.resolve("root-" + random.nextInt(1_000_000));
                versions.replaceAll((_, version) -> version + 1);
                writeAll();
                listed = change == Change.ROOT ? listed : before;
            }
        }
        awaitTick();
    }

    /** Both shapes have the same stored rows. Only a scan that feeds no aggregate asks for its files before its turn. */
    void sumUp(boolean wanted) {
        sumsUp = wanted;
    }

    /** Takes away whatever fails a run. */
    void mend() throws IOException {
        listed = checksum();
        copiesChecksum = "";
        byName = true;
        if (Files.readString(root.resolve("remarks.csv")).contains("soon")) {
            writeRemarks(-1);
            awaitTick();
        }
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
        writeTolls(tolls);
        writeScales(scales);
        Files.createDirectories(root.resolve("origin=north"));
        writeText("origin=north/words.csv", "x1,y2\n".repeat(2000));
        awaitTick();
    }

    /** Each version has the same values in each piece, in other rows. */
    private void write(String path, int version) throws IOException, SQLException {
        write(path, version, path.equals(LARGE) ? 3 * PIECE_ROWS : 200);
    }

    private void write(String path, int version, int rows) throws IOException, SQLException {
        versions.put(path, version);
        int piece = Math.min(rows, PIECE_ROWS);
        Databases.execute(database, """
                COPY (SELECT %1$d + i AS id, (i %% 25)::INTEGER AS kind, (i // 25 %% 2)::INTEGER AS leg, (i %% 97)::INTEGER AS kg,
                             (i // %2$d * %2$d + (i + %3$d) %% %2$d)::%4$s AS cents, (7 * cents)::INTEGER AS fee,
                             '\\xC3\\xA9'::BLOB AS %8$s, md5(i::VARCHAR) AS note
                      FROM range(%5$d) t(i) ORDER BY i)
                TO %6$s (COMPRESSION uncompressed, ROW_GROUP_SIZE %7$d)""".formatted(
                        Math.abs(path.hashCode() % 1000) * 100_000L,
                        piece,
                        version,
                        path.contains("wide") ? "DECIMAL(30, 2)" : "INTEGER",
                        rows,
                        Sql.literal(root.resolve(path).toString()),
                        PIECE_ROWS,
                        path.equals(NARROW) ? "label" : "tag"));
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
        writeText("remarks.csv", text);
    }

    private void writeTolls(int version) throws IOException {
        writeText(
                "tolls.jsonl",
                IntStream.range(0, 300)
                        .mapToObj(
                                row -> "{\"id\":%d,\"kind\":%d,\"cents\":%d}\n".formatted(row, row % 25, version % 10))
                        .collect(Collectors.joining()));
    }

    private void writeText(String path, CharSequence text) throws IOException {
        Files.setLastModifiedTime(Files.writeString(root.resolve(path), text), WRITTEN);
    }

    /** Their filter has to wait for a dedup, so a preparation puts them into piles. */
    private void writeScales(int version) throws IOException {
        Schema schema = SchemaBuilder.record("scale")
                .fields()
                .requiredInt("id")
                .requiredInt("kind")
                .requiredInt("leg")
                .requiredInt("cents")
                .requiredString("note")
                .endRecord();
        Path file = root.resolve("scales.avro");
        try (var writer =
                new DataFileWriter<>(new GenericDatumWriter<GenericRecord>(schema)).create(schema, file.toFile())) {
            for (int row = 0; row < 1000; row++) {
                writer.append(new GenericRecordBuilder(schema)
                        .set("id", row)
                        .set("kind", row % 25)
                        .set("leg", row / 2 % 5)
                        .set("cents", (7 * row + version) % 10)
                        .set("note", "weighed at the gate")
                        .build());
            }
        }
        Files.setLastModifiedTime(file, WRITTEN);
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}
