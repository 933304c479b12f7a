package reckon.columns;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.write.SqlWriter;

/** Seeded random rows, which DuckDB can be given too. The first column is the row's position. */
public final class Table {
    private static Connection database;

    public final Random random;
    private final List<Domain> domains;
    private final List<Column> columns = new ArrayList<>(List.of(new Column(0, "position", Type.BIGINT)));
    private final List<List<Integer>> choices = new ArrayList<>();
    private final List<List<Object>> rows = new ArrayList<>();

    public Table(Random random, List<Domain> domains, int rowCount) {
        this.random = random;
        this.domains = domains;
        IntStream.range(0, rowCount).forEach(row -> rows.add(new ArrayList<>(List.of((long) row))));
        for (Domain domain : domains) {
            columns.add(new Column(columns.size(), "value", domain.type()));
            int lowest = random.nextInt(2);
            List<Integer> chosen = random.ints(rowCount, lowest, domain.values().size())
                    .boxed()
                    .toList();
            choices.add(chosen);
            IntStream.range(0, rowCount)
                    .forEach(row -> rows.get(row).add(domain.values().get(chosen.get(row))));
        }
    }

    /** Four columns. Over the seeds, each domain comes first in turn. */
    public static Table awkward(int seed) {
        Random random = new Random(Hashes.mix(seed));
        List<Domain> domains = new ArrayList<>(List.of(Domain.ALL.get(seed % Domain.ALL.size())));
        random.ints(3, 0, Domain.ALL.size()).forEach(index -> domains.add(Domain.ALL.get(index)));
        return new Table(random, domains, random.nextInt(4) == 0 ? random.nextInt(4) : random.nextInt(1500));
    }

    public List<Column> columns() {
        return columns;
    }

    public List<Type> types() {
        return columns.stream().map(Column::type).toList();
    }

    public List<List<Object>> rows() {
        return rows;
    }

    public Rel rel() {
        return new Rel.Receive(0, columns);
    }

    public Batch batch() {
        return Rows.batch(types(), rows, random);
    }

    /** The rows in order, cut at random. */
    public List<Batch> batches() {
        List<Batch> batches = new ArrayList<>();
        int largest = 1 + random.nextInt(rows.size() + 1);
        for (int from = 0; from < rows.size(); from += batches.getLast().rows()) {
            int to = Math.min(rows.size(), from + 1 + random.nextInt(largest));
            batches.add(Rows.batch(types(), rows.subList(from, to), random));
        }
        return batches;
    }

    /** DuckDB's result for an operator over {@link #rel} that keeps its columns and may add numbers. */
    public List<List<Object>> expected(Rel operator) {
        String query = new SqlWriter(
                        rel -> rel instanceof Rel.Receive ? Optional.of("SELECT * FROM t") : Optional.empty(), 0)
                .select(operator);
        List<Column> added = operator.columns().stream()
                .filter(column -> column.id() == 0 || !columns.contains(column))
                .toList();
        try (Statement statement = database().createStatement()) {
            statement.execute("CREATE OR REPLACE TABLE t AS " + select());
            ResultSet result = statement.executeQuery(
                    "SELECT " + Sql.commas(added, Sql::name) + " FROM (" + query + ") ORDER BY 1");
            List<List<Object>> expected = new ArrayList<>();
            while (result.next()) {
                expected.add(new ArrayList<>(rows.get(result.getInt(1))));
                for (int i = 2; i <= added.size(); i++) {
                    expected.getLast()
                            .add(
                                    result.getObject(i) instanceof Double real
                                            ? Double.doubleToLongBits(real)
                                            : result.getLong(i));
                }
            }
            return expected;
        } catch (SQLException e) {
            throw new AssertionError(query, e);
        }
    }

    private String select() {
        StringBuilder sql = new StringBuilder("SELECT range AS " + Sql.name(columns.getFirst()));
        for (int i = 0; i < domains.size(); i++) {
            String texts = Sql.commas(domains.get(i).texts(), text -> text == null ? "NULL" : Sql.literal(text));
            sql.append(", CAST([%s][CAST('%s' AS INTEGER[])[range + 1] + 1] AS %s) AS %s"
                    .formatted(texts, choices.get(i), domains.get(i).type(), Sql.name(columns.get(i + 1))));
        }
        return sql + " FROM range(" + rows.size() + ")";
    }

    private static Connection database() throws SQLException {
        if (database == null) {
            database = Databases.open(Databases.Settings.reading(List.of()));
        }
        return database;
    }
}
