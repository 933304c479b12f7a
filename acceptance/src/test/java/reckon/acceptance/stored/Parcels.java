package reckon.acceptance.stored;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** Files of scans that overlap, a pipeline that keeps the best of each, and that pipeline's rows as Java works them out. */
final class Parcels {
    private static final int ROWS = 3000;
    private static final int KINDS = 4;

    /** By which the rows are hashed. Some parcels are NULL. */
    enum Key {
        NUMBER("parcel"),
        TEXT("label"),
        BOTH("label, leg");

        final String columns;

        Key(String columns) {
            this.columns = columns;
        }
    }

    private record Scan(Long parcel, int leg, long cents) {}

    private final Path folder;
    private final Connection database;
    private final Random random;

    /** By each file's number, the first of its rows. Every row is a function of its own number. */
    private final SortedMap<Integer, Long> files = new TreeMap<>();

    private int next;
    Key key = Key.NUMBER;
    int kind = 1;

    /** With more than one, the filter tests the notes, which then take most of the stored bytes. */
    int hashesInANote = 1;

    Parcels(Path folder, Connection database, Random random) throws IOException {
        this.folder = Files.createDirectories(folder.resolve("scans"));
        this.database = database;
        this.random = random;
    }

    void add() throws SQLException {
        write(next++);
    }

    void correct() throws SQLException {
        write(any());
    }

    void withdraw() throws IOException {
        int file = any();
        files.remove(file);
        Files.delete(pathOf(file));
    }

    private int any() {
        return List.copyOf(files.keySet()).get(random.nextInt(files.size()));
    }

    private Path pathOf(int file) {
        return folder.resolve("%03d.parquet".formatted(file));
    }

    private void write(int file) throws SQLException {
        long first = random.nextLong(1_000_000);
        files.put(file, first);
        Databases.execute(database, """
                COPY (SELECT nullif(i * 7919 %% 5003, 17) AS parcel, 'p-' || parcel AS label, (i %% 3)::INTEGER AS leg,
                             (i // 3 %% %d)::INTEGER AS kind, i * 31 %% 100003 AS cents, array_to_string([md5(i || '-' || j) FOR j IN range(%d)], '') AS note
                      FROM range(%d, %d) t(i)) TO %s""".formatted(
                        KINDS,
                        hashesInANote,
                        first,
                        first + ROWS,
                        Sql.literal(pathOf(file).toString())));
    }

    String sql() {
        return """
                CREATE TABLE best AS SELECT parcel, leg, cents FROM read_parquet('scans/*.parquet') WHERE kind = %d %s
                QUALIFY row_number() OVER (PARTITION BY %s ORDER BY leg, cents DESC) = 1;""".formatted(kind, hashesInANote > 1 ? "AND note >= '0'" : "", key.columns);
    }

    List<String> expected() {
        Map<List<Object>, Scan> best = new HashMap<>();
        Comparator<Scan> order = Comparator.comparingInt(Scan::leg).thenComparingLong(scan -> -scan.cents());
        for (long first : files.values()) {
            for (long i = first; i < first + ROWS; i++) {
                Long parcel = i * 7919 % 5003 == 17 ? null : i * 7919 % 5003;
                Scan scan = new Scan(parcel, (int) (i % 3), i * 31 % 100_003);
                if (i / 3 % KINDS == kind) {
                    best.merge(
                            Arrays.asList(parcel, key == Key.BOTH ? scan.leg() : 0),
                            scan,
                            (one, other) -> order.compare(one, other) <= 0 ? one : other);
                }
            }
        }
        List<String> rows = new ArrayList<>();
        best.values().forEach(scan -> rows.add(scan.parcel() + " " + scan.leg() + " " + scan.cents()));
        return rows.stream().sorted().toList();
    }
}
