package reckon.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import reckon.client.Client;
import reckon.input.OwnedFolder;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.script.Query;
import tools.jackson.databind.JsonNode;

/** The files of a {@link Query}'s table, in a temporary folder. Its rows are read in their order, a page at a time. */
final class QueryResult implements AutoCloseable {
    private static final long PAGE_BYTES = 32 << 20;
    private static final int BYTES_BESIDE_A_TEXT = 32;

    private final OwnedFolder folder = new OwnedFolder(Path.of(System.getProperty("java.io.tmpdir")), "reckon-query-");
    private final List<Path> files = new ArrayList<>();
    private long rows;

    /** @param onProgress is given the share of the bytes that have come */
    void fetch(Client client, String query, DoubleConsumer onProgress) throws IOException {
        JsonNode listed =
                client.get(query + "/files").orElseThrow(QueryResult::gone).path("files");
        double allBytes = listed.valueStream()
                .mapToLong(file -> file.path("bytes").asLong())
                .sum();
        long fetched = 0;
        folder.make();
        for (JsonNode file : listed) {
            Path copy = folder.path.resolve(files.size() + ".parquet");
            CRC32C sum = new CRC32C();
            try (OutputStream out = new CheckedOutputStream(Files.newOutputStream(copy), sum)) {
                for (long offset = 0; offset < file.path("bytes").asLong(); ) {
                    byte[] piece = client.get(query + "/files/" + files.size() + "?offset=" + offset)
                            .map(JsonNode::binaryValue)
                            .filter(bytes -> bytes.length > 0)
                            .orElseThrow(QueryResult::gone);
                    out.write(piece);
                    offset += piece.length;
                    fetched += piece.length;
                    onProgress.accept(fetched / allBytes);
                }
            }
            if (file.has("crc32c") && file.path("crc32c").asInt() != (int) sum.getValue()) {
                throw new ReckonException(ReckonException.Kind.DATA, "the query's result is damaged. Ask again.");
            }
            files.add(copy);
            rows += file.path("rows").asLong();
        }
    }

    private static ReckonException gone() {
        return new ReckonException(ReckonException.Kind.DATA, "the query's result is gone. Ask again.");
    }

    void print(RowFormat format) throws IOException {
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(folder.path)));
                Statement statement = database.createStatement()) {
            String table = "read_parquet(%s, hive_partitioning = false)"
                    .formatted(Sql.list(Lists.map(files, file -> Sql.glob(file.toString()))));
            List<String> names = new ArrayList<>();
            try (ResultSet columns = statement.executeQuery("DESCRIBE FROM " + table)) {
                while (columns.next()) {
                    names.add(columns.getString(1));
                }
            }
            List<Integer> values =
                    IntStream.range(0, names.size() - Query.OWN_COLUMNS).boxed().toList();
            String from = " FROM %s result(place, types, %s)".formatted(table, Sql.commas(values, i -> "c" + i));
            List<RowFormat.Column> columns = new ArrayList<>();
            double rowBytes = 0;
            String measures = Sql.commas(
                    values,
                    i -> "any_value(types[%d]), max(coalesce(length(c%d), 4)), avg(strlen(c%<d))".formatted(i + 1, i));
            try (ResultSet found = statement.executeQuery("SELECT " + measures + from)) {
                var _ = found.next();
                for (int i : values) {
                    columns.add(new RowFormat.Column(
                            names.get(i + Query.OWN_COLUMNS),
                            String.valueOf(found.getString(3 * i + 1)),
                            found.getInt(3 * i + 2)));
                    rowBytes += found.getDouble(3 * i + 3) + BYTES_BESIDE_A_TEXT;
                }
            }
            format.begin(columns);
            long pageRows = 1 + (long) (PAGE_BYTES / rowBytes);
            for (long done = 0; done < rows; done += pageRows) {
                printPage(
                        statement,
                        "SELECT %s%s WHERE place > %s AND place <= %s ORDER BY place"
                                .formatted(Sql.commas(values, i -> "c" + i), from, done, done + pageRows),
                        values.size(),
                        format);
            }
            format.end(rows);
        } catch (SQLException e) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, "the query's result cannot be read: " + e.getMessage(), e);
        }
    }

    private static void printPage(Statement statement, String sql, int width, RowFormat format)
            throws SQLException, IOException {
        try (ResultSet page = statement.executeQuery(sql)) {
            @Nullable String[] row = new String[width];
            while (page.next()) {
                for (int i = 0; i < width; i++) {
                    row[i] = page.getString(i + 1);
                }
                format.row(row);
            }
        }
    }

    @Override
    public void close() {
        folder.remove();
    }
}
