package reckon.acceptance.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

/** A local cluster of real processes with a folder for input, driven only through the commands. */
public final class RunningCluster implements AutoCloseable {
    private final Map<String, String> environment;
    private final Path folder;

    public RunningCluster(Path folder, Object... startOptions) {
        this(Map.of(), folder, startOptions);
    }

    private RunningCluster(Map<String, String> environment, Path folder, Object... startOptions) {
        this.environment = environment;
        this.folder = folder;
        start(startOptions);
    }

    /** For a test that asks only once, or asks what only one leader knows. A busy machine could otherwise depose that. */
    static RunningCluster withSteadyLeader(Path folder, Object... startOptions) {
        return new RunningCluster(
                Map.of("RECKON_JAVA_OPTIONS", "-Dreckon.electionTimeoutMillis=2000"), folder, startOptions);
    }

    static RunningCluster withEnvironment(Map<String, String> environment, Path folder, Object... startOptions) {
        return new RunningCluster(environment, folder, startOptions);
    }

    public Path dir() {
        return folder.resolve("cluster");
    }

    public Path input() {
        return folder.resolve("input");
    }

    public Path warehouse() {
        return dir().resolve("warehouse");
    }

    public void start(Object... options) {
        Reckon.call(environment, join(List.of("cluster", "start", "--dir", dir()), options))
                .expect(0);
    }

    /** A command with --cluster and --json. */
    public Reckon.Result call(Object... arguments) {
        return Reckon.call(join(List.of(arguments), "--cluster", dir(), "--json"));
    }

    public JsonNode status() {
        return call("status").expect(0).json();
    }

    /** The address of the coordinator that leads, or of one that does not. */
    public String coordinator(boolean leading) {
        return status().path("nodes")
                .valueStream()
                .filter(node -> node.path("role").asString().equals("coordinator")
                        && node.path("alive").asBoolean()
                        && node.path("leader").asBoolean() == leading)
                .findFirst()
                .orElseThrow()
                .path("address")
                .asString();
    }

    public Reckon.Result run(String key, String sql, Object... options) {
        return call(join(List.of("run", pipeline(sql), "--input", input(), "--key", key), options));
    }

    public Path pipeline(String sql) {
        try {
            return Files.writeString(Files.createTempDirectory(folder, "sql").resolve("pipeline.sql"), sql);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void writeInput(String path, String query) throws IOException {
        Path file = input().resolve(path);
        Files.createDirectories(file.getParent());
        rows("COPY (" + query + ") TO " + Sql.literal(file.toString()));
    }

    /** The sorted rows of a published table, each with its values between commas. */
    public static List<String> table(JsonNode run, String table) {
        return rows("FROM read_parquet(" + Sql.literal(run.path("output").asString() + "/" + table + "/*.parquet")
                + ") ORDER BY ALL");
    }

    public static List<String> rows(String query) {
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            List<String> rows = new ArrayList<>();
            if (statement.execute(query)) {
                ResultSet result = statement.getResultSet();
                while (result.next()) {
                    List<String> values = new ArrayList<>();
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        values.add(result.getString(column));
                    }
                    rows.add(String.join(",", values));
                }
            }
            return rows;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        Reckon.call("cluster", "stop", "--dir", dir()).expect(0);
    }

    public static Object[] join(List<?> first, Object... more) {
        return Stream.concat(first.stream(), Stream.of(more)).toArray();
    }
}
