package reckon.sample;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.Expr;
import reckon.plan.PlanningThread;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Databases;
import reckon.sql.Sql;
import reckon.sql.write.SqlWriter;

/** One source's sample in DuckDB, and the value of each expression on each of its rows, in their order. */
final class SampleTable {
    private static final Logger LOG = LoggerFactory.getLogger(SampleTable.class);

    /** A sample from one place counts as this many, so that a frequent key is still seen several times. */
    private static final int STRETCHES = 4;

    private static final Set<Type.Kind> COUNTABLE =
            Set.of(Type.Kind.TINYINT, Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT);

    /** @param span how many values lie between the least and the greatest, or infinity */
    record Hashed(long[] hashes, double span) {}

    private interface Reader<T> {
        T read(ResultSet result) throws SQLException;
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
        Databases.execute(database, "CREATE TEMP TABLE " + name + " AS " + parts);
        List<String> texts = source.fields().stream()
                .filter(field -> field.type().equals(Type.VARCHAR))
                .map(Source.Field::name)
                .toList();
        String lengths = texts.stream()
                .map(text -> ", avg(coalesce(strlen(" + Sql.identifier(text) + "), 0))")
                .collect(joining());
        sample.places = sample.<String>query(
                        "coalesce(string_agg(chr(65 + \"reckon place\"), ''), '')" + lengths, "*", row -> {
                            row.next();
                            // A sample without rows has no mean, and the driver would give NaN for it.
                            for (int i = 0;
                                    i < texts.size() && !row.getString(1).isEmpty();
                                    i++) {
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

    /** Empty if the sample has no rows, or the predicate raises on it or is not cheap. */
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
                _ -> evaluate("CAST(hash(value) >> 1 AS BIGINT), " + ordinal(value.type()), value, this::readHashes));
    }

    /** The value's place among those of its type, where they can be counted. */
    private static String ordinal(Type type) {
        if (type.kind() == Type.Kind.DATE) {
            return "julian(value)";
        }
        return COUNTABLE.contains(type.kind()) ? "CAST(value AS DOUBLE)" : "CAST(NULL AS DOUBLE)";
    }

    private Hashed readHashes(ResultSet result) throws SQLException {
        long[] hashes = new long[rows()];
        DoubleSummaryStatistics ordinals = new DoubleSummaryStatistics();
        for (int row = 0; result.next(); row++) {
            hashes[row] = result.getLong(1);
            double ordinal = result.getDouble(2);
            if (!result.wasNull()) {
                ordinals.accept(ordinal);
            }
        }
        return new Hashed(
                hashes,
                ordinals.getCount() == 0 ? Double.POSITIVE_INFINITY : ordinals.getMax() - ordinals.getMin() + 1);
    }

    private Optional<BitSet> test(Expr term) {
        return evaluate("value", term, result -> {
            BitSet rows = new BitSet();
            for (int row = 0; result.next(); row++) {
                rows.set(row, result.getBoolean(1));
            }
            return rows;
        });
    }

    /** The database has one thread, so every query gives the rows in one order. */
    private <T> Optional<T> evaluate(String results, Expr value, Reader<T> reader) {
        PlanningThread.checkpoint();
        if (rows() == 0 || !CheapExpressions.isCheap(value)) {
            return Optional.empty();
        }
        Expr overFields = value.substitute(
                column -> new Expr.Template(List.of(Sql.identifier(column.name())), List.of(), column.type()));
        return query(results, SqlWriter.expression(overFields, 0) + " AS value", reader);
    }

    private <T> Optional<T> query(String results, String columns, Reader<T> reader) {
        try (Statement statement = database.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT " + results + " FROM (SELECT " + columns + " FROM " + table + ")")) {
            return Optional.of(reader.read(result));
        } catch (SQLException e) {
            // The run may never show this row to the expression. If it does, it fails with its own message.
            LOG.debug("The sample cannot answer {}", columns, e);
            return Optional.empty();
        }
    }
}
