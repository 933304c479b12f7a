package reckon.iceberg.catalog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import reckon.plan.Json;
import reckon.plan.Partitioning;
import reckon.plan.PublishedPath;
import reckon.plan.TaskReport.OutputFile;
import reckon.sql.Sql;

/** A ledger in memory, whose runs lie in a folder as the first release left them. A run's id is its key. */
final class Books implements Ledger {
    final SequencedMap<String, String> shown = new LinkedHashMap<>();
    final Set<String> kept = new HashSet<>();
    /** Runs once, between a writer's look at the ledger and its first write. */
    Runnable beforeWriting = () -> {};

    /** Of the next runs' files. */
    List<Partitioning.Value> partition = List.of();

    static String valueOf(String query) {
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            return result.next() ? result.getString(1) : "";
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A run whose table t has one row. */
    void publish(Path warehouse, String key, String select) {
        Path file = warehouse.resolve(key).resolve("t/part-00000.parquet");
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            Files.createDirectories(file.getParent());
            statement.execute("COPY (SELECT " + select + ") TO " + Sql.literal(file.toString()));
            Map<String, Object> manifest = new LinkedHashMap<>(Map.of("format", 1));
            manifest.put(
                    "receipt",
                    Map.of(
                            "runId",
                            key,
                            "key",
                            key,
                            "logIndex",
                            1,
                            "drawsNumbers",
                            false,
                            "admittedAtMillis",
                            1,
                            "drawn",
                            Map.of(),
                            "seriesEnds",
                            Map.of()));
            manifest.put(
                    "files", List.of(new OutputFile("t", "t/part-00000.parquet", 1, Files.size(file)).in(partition)));
            Json.TEXT.writeValue(warehouse.resolve(key).resolve("_run.json"), manifest);
        } catch (SQLException | IOException e) {
            throw new IllegalStateException(e);
        }
        shown.put(key, key);
        kept.add(key);
    }

    void retire(String key) {
        shown.remove(key);
        kept.remove(key);
    }

    @Override
    public Moment now(PublishedPath path) {
        return new Moment(new LinkedHashMap<>(shown), Set.copyOf(kept));
    }

    @Override
    public void requireOwnWarehouse() {
        Runnable once = beforeWriting;
        beforeWriting = () -> {};
        once.run();
    }
}
