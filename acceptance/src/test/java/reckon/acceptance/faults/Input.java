package reckon.acceptance.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.FileUtils;
import reckon.acceptance.cluster.RunningCluster;
import reckon.example.Night;
import reckon.example.NightWriter;
import reckon.plan.Installation;
import reckon.sql.Sql;

/** The files that trials read, made once by each process of tests. */
enum Input {
    SMALL(Input.ORDER_FILES, 300_000),
    WIDE(2 * Input.ORDER_FILES, 1_200_000);

    static final Path TRIALS = Installation.home().resolve("acceptance/target/faults");
    static final int ORDER_FILES = 24;
    private static final int ORDERS_A_FILE = 25_000;
    private static final Set<Input> MADE = ConcurrentHashMap.newKeySet();

    private final int orderFiles;
    private final int events;

    Input(int orderFiles, int events) {
        this.orderFiles = orderFiles;
        this.events = events;
    }

    synchronized Path folder() throws IOException {
        Path folder =
                TRIALS.resolve("input-" + name().toLowerCase(Locale.ROOT) + "-" + Integer.getInteger("reckon.fork", 0));
        if (!MADE.contains(this)) {
            FileUtils.deleteDirectory(folder.toFile());
            NightWriter.write(
                    new Night(events, 1, LocalDate.parse(Night.USUAL_DAY)),
                    folder,
                    NightWriter.Format.PARQUET,
                    NightWriter.Share.WHOLE);
            for (int file = 0; file < orderFiles; file++) {
                writeOrders(orders(folder, file), (long) file * ORDERS_A_FILE);
            }
            MADE.add(this);
        }
        return folder;
    }

    static Path orders(Path folder, int file) {
        return folder.resolve("orders/" + file + ".parquet");
    }

    static void writeOrders(Path file, long firstId) throws IOException {
        Files.createDirectories(file.getParent());
        RunningCluster.rows("""
                COPY (SELECT id, order_id, CAST(hash(id, 2) %% 5 AS INTEGER) AS revision,
                             CASE WHEN order_id %% 5 = 0 THEN 0 ELSE order_id %% 20011 END AS customer,
                             CAST(hash(id, 3) %% 100000 AS BIGINT) AS cents, md5(CAST(id AS VARCHAR)) AS note
                      FROM (SELECT range AS id, CAST(hash(range, 1) %% 900000 AS BIGINT) AS order_id FROM range(%d, %d)))
                TO %s""".formatted(firstId, firstId + ORDERS_A_FILE, Sql.literal(file.toString())));
    }
}
