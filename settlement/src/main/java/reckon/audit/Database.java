package reckon.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import reckon.plan.Installation;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** A shard's DuckDB, with a private folder that ends with it. */
final class Database implements AutoCloseable {
    private final Path folder;
    private final Connection connection;
    private final long startNanos = System.nanoTime();

    /** @param readable the other folders that SQL may read */
    Database(Shard shard, List<Path> readable) throws IOException, SQLException {
        this.folder = Files.createTempDirectory(Files.createDirectories(shard.localFolder()), "reckon-audit")
                .toRealPath();
        this.connection = Databases.open(
                new Databases.Settings(
                        1,
                        shard.memoryBytes(),
                        folder.resolve("spill"),
                        "UTC",
                        Stream.concat(Stream.of(folder), readable.stream()).toList(),
                        // It turns a dedup into an aggregate that is slower and cannot spill.
                        "top_n_window_elimination"),
                List.of("SET enable_external_file_cache = false"));
        run("facts");
    }

    Path file(String name) {
        return folder.resolve(name);
    }

    void run(String script) throws IOException {
        Path file = Installation.home().resolve("examples/settlement/audit/" + script + ".sql");
        try {
            Databases.execute(connection, Files.readString(file));
        } catch (SQLException e) {
            throw new ReckonException(ReckonException.Kind.DATA, file + " failed: " + e.getMessage(), e);
        }
        log("ran " + script);
    }

    void execute(String sql) throws SQLException {
        Databases.execute(connection, sql);
    }

    void set(String variable, String sqlValue) throws SQLException {
        execute("SET VARIABLE " + Sql.identifier(variable) + " = " + sqlValue);
    }

    static String paths(List<Path> files) {
        return Sql.list(files.stream().map(Path::toString).toList());
    }

    static String reading(List<Path> files) {
        return "FROM read_parquet(" + paths(files) + ", hive_partitioning = false)";
    }

    void write(String query, Path file) throws SQLException {
        execute("COPY (" + query + ") TO " + Sql.literal(file.toString())
                + " (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v2)");
    }

    List<List<String>> rows(String query) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(String.valueOf(result.getString(column)));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    void log(String event) {
        System.err.printf(Locale.ROOT, "%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, event);
    }

    @Override
    public void close() throws IOException, SQLException {
        try {
            connection.close();
        } finally {
            PathUtils.deleteDirectory(folder);
        }
    }
}
