package reckon.sample;

import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.Expr;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Databases;
import reckon.sql.Sql;
import reckon.sql.SqlWriter;

/** One source's sample in DuckDB, and the value of each expression on each of its rows, in their order. */
final class SampleTable {
    private static final Logger LOG = LoggerFactory.getLogger(SampleTable.class);

    /** A sample from one place counts as this many, so that a frequent key is still seen several times. */
    private static final int STRETCHES = 4;

    /** @param span how many values lie between the least and the greatest, or infinity */
    record Hashed(long[] hashes, double span) {}

    private interface Reader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private final Connection database;
    private final String table;
    private final Map<Expr, Optional<BitSet>> verdicts = new HashMap<>();
    private final Map<Expr, Optional<Hashed>> values = new HashMap<>();
    private final Map<String, Double> textBytes = new HashMap<>();
    /** One character a row, which names the file that it was sampled from. */
    private String places = "";

    private SampleTable(Connection database, String table) {
        this.database = database;
        this.table = table;
    }

    static SampleTable load(Connection database, String name, Source source, List<Path> files) throws SQLException {
        SampleTable sample = new SampleTable(database, name);
        if (files.isEmpty()) {
            return sample;
        }
        String parts = IntStream.range(0, files.size())
                .mapToObj(i -> "SELECT " + i + " AS \"reckon place\", * FROM read_parquet("
                        + Sql.literal(files.get(i).toString()) + ")")
                .collect(joining(" UNION ALL "));
        Databases.execute(database, "CREATE TABLE " + name + " AS " + parts);
        List<String> texts = source.fields().stream()
                .filter(field -> field.type().equals(Type.VARCHAR))
                .map(Source.Field::name)
                .toList();
        String lengths = texts.stream()
                .map(text -> ", avg(coalesce(strlen(" + Sql.identifier(text) + "), 0))")
                .collect(joining());
        sample.places = sample.<String>query(
                        "coalesce(string_agg(chr(65 + \"reckon place\"), ''), '')" + lengths, "*", row -> {
                            for (int i = 0; i < texts.size(); i++) {
                                sample.textBytes.put(texts.get(i), row.getDouble(i + 2));
                            }
                            return row.getString(1);
                        })
                .orElse("");
        return sample;
    }

    int rows() {
        return places.length();
    }

    /** Whether a key may be in both rows just because its rows were written together. */
    boolean areNear(int row, int laterRow) {
        return places.charAt(row) == places.charAt(laterRow) && laterRow - row < rows() / STRETCHES;
    }

    OptionalDouble textBytes(String field) {
        Double bytes = textBytes.get(field);
        return bytes == null ? OptionalDouble.empty() : OptionalDouble.of(bytes);
    }

    /** Empty if the sample has no rows, or the predicate raises on it. */
    Optional<BitSet> passing(Expr predicate) {
        BitSet rows = new BitSet();
        rows.set(0, rows());
        for (Expr term : predicate.conjuncts()) {
            Optional<BitSet> verdict = verdicts.computeIfAbsent(term, this::test);
            if (verdict.isEmpty()) {
                return verdict;
            }
            rows.and(verdict.get());
        }
        return rows() == 0 ? Optional.empty() : Optional.of(rows);
    }

    Optional<Hashed> hashed(Expr value) {
        return values.computeIfAbsent(
                value,
                _ -> evaluate("string_agg(lpad(hex(hash(value)), 16, '0'), ''), " + span(value.type()), value, row -> {
                    long[] hashes = new long[rows()];
                    ByteBuffer.wrap(HexFormat.of().parseHex(row.getString(1)))
                            .asLongBuffer()
                            .get(hashes);
                    double span = row.getDouble(2);
                    return new Hashed(hashes, row.wasNull() ? Double.POSITIVE_INFINITY : span);
                }));
    }

    private static String span(Type type) {
        return switch (type.kind().name()) {
            case "TINYINT", "SMALLINT", "INTEGER", "BIGINT" -> "CAST(max(value) AS DOUBLE) - min(value) + 1";
            case "DATE" -> "julian(max(value)) - julian(min(value)) + 1";
            default -> "CAST(NULL AS DOUBLE)";
        };
    }

    private Optional<BitSet> test(Expr term) {
        return evaluate("string_agg(CASE WHEN value THEN '1' ELSE '0' END, '')", term, row -> {
            String verdict = row.getString(1);
            BitSet rows = new BitSet();
            for (int i = verdict.indexOf('1'); i >= 0; i = verdict.indexOf('1', i + 1)) {
                rows.set(i);
            }
            return rows;
        });
    }

    /** Each answer is a single row, since JDBC costs more for a row than DuckDB does. One thread keeps the order. */
    private <T> Optional<T> evaluate(String aggregates, Expr value, Reader<T> reader) {
        if (rows() == 0 || value.reads().isEmpty()) {
            return Optional.empty();
        }
        Expr overFields = value.substitute(
                column -> new Expr.Template(List.of(Sql.identifier(column.name())), List.of(), column.type()));
        return query(aggregates, SqlWriter.expression(overFields, 0) + " AS value", reader);
    }

    private <T> Optional<T> query(String aggregates, String columns, Reader<T> reader) {
        try (Statement statement = database.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT " + aggregates + " FROM (SELECT " + columns + " FROM " + table + ")")) {
            result.next();
            return Optional.of(reader.read(result));
        } catch (SQLException e) {
            // The run may never show this row to the expression. If it does, it fails with its own message.
            LOG.debug("The sample cannot answer {}", columns, e);
            return Optional.empty();
        }
    }
}
