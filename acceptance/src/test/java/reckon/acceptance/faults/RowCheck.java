package reckon.acceptance.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.sql.Sql;

/**
 * Holds the rows of one published run against stock DuckDB running the same file. It shares no code with the engine,
 * and takes the series' earlier ends from what clients were told.
 */
final class RowCheck {
    private final Statement database;
    private final Job job;
    private final List<Violation> violations = new ArrayList<>();

    private RowCheck(Statement database, Job job) {
        this.database = database;
        this.job = job;
    }

    /** @param tablesOf the folder of a key's tables */
    static List<Violation> of(List<Event> events, Function<String, Path> tablesOf, Path input) {
        List<Event.Run> runs =
                History.only(Event.Status.class, events).getLast().runs();
        SortedMap<String, Job> jobs = HistoryCheck.jobsOf(events);
        return runs.stream()
                .filter(run -> run.committed() && jobs.containsKey(run.key()))
                .flatMap(run ->
                        of(Objects.requireNonNull(jobs.get(run.key())), run.series(), tablesOf.apply(run.key()), input)
                                .stream())
                .toList();
    }

    static List<Violation> of(Job job, SortedMap<String, Event.Numbers> told, Path run, Path input) {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement database = connection.createStatement()) {
            RowCheck check = new RowCheck(database, job);
            database.execute(
                    "SET threads = 2; SET TimeZone = 'UTC'; SET file_search_path = " + Sql.literal(input.toString()));
            check.attach(run);
            SortedMap<String, Event.Numbers> drawn = check.byShortNames(told);
            check.numbersAreThoseTold(drawn);
            // The rows of a book depend on its other runs, so BillCheck has those.
            if (job.order().isEmpty()) {
                check.runReference(drawn);
                check.tablesAreEqual();
            }
            return check.violations;
        } catch (SQLException | IOException e) {
            return List.of(new Violation(Violation.Promise.EQUAL_TO_ONE_MACHINE, job.key() + ": " + e.getMessage()));
        }
    }

    private SortedMap<String, Event.Numbers> byShortNames(SortedMap<String, Event.Numbers> told) {
        SortedMap<String, Event.Numbers> drawn = new TreeMap<>();
        told.forEach((series, numbers) -> {
            if (series.substring(0, series.indexOf('/') + 1).equals(job.prefix())) {
                drawn.put(job.shortName(series), numbers);
            } else {
                violations.add(new Violation(
                        Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                        job.key() + " drew from " + series + ", which is not its project's"));
            }
        });
        return drawn;
    }

    private void attach(Path run) throws SQLException, IOException {
        database.execute("CREATE SCHEMA published");
        try (Stream<Path> entries = Files.list(run)) {
            for (Path table : entries.filter(Files::isDirectory).toList()) {
                database.execute("CREATE VIEW published.%s AS FROM read_parquet(%s)"
                        .formatted(Sql.identifier(table.getFileName().toString()), Sql.literal(table + "/*")));
                filesHaveTheSameColumns(table);
            }
        }
    }

    /** A glob takes its types from the first file, and casts the others to them. */
    private void filesHaveTheSameColumns(Path table) throws SQLException {
        Set<List<String>> shapes = new LinkedHashSet<>();
        for (Path file : LiveFiles.under(table).toList()) {
            shapes.add(column("SELECT column_name || ' ' || column_type FROM (DESCRIBE FROM read_parquet(%s))"
                    .formatted(Sql.literal(file.toString()))));
        }
        if (shapes.size() > 1) {
            differs("has files with different columns in " + table.getFileName() + ": " + shapes);
        }
    }

    private void numbersAreThoseTold(SortedMap<String, Event.Numbers> told) throws SQLException {
        List<String> expected = new ArrayList<>();
        told.forEach((series, range) -> expected.add("%1$s %2$d %3$d %4$d %4$d"
                .formatted(series, range.first(), range.last(), range.last() - range.first() + 1)));
        List<String> found =
                column("SELECT concat_ws(' ', series, min(no), max(no), count(*), count(DISTINCT no)) FROM ("
                        + job.pipeline().numbersQuery + ") GROUP BY series ORDER BY series");
        if (!found.equals(expected)) {
            violations.add(new Violation(
                    Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                    job.key() + " has series, first, last, rows and distinct numbers " + found + ", not " + expected));
        }
    }

    private void runReference(SortedMap<String, Event.Numbers> told) throws SQLException, IOException {
        String ends = told.entrySet().stream()
                .map(series ->
                        Sql.literal(series.getKey()) + ": " + (series.getValue().first() - 1))
                .collect(Collectors.joining(", "));
        database.execute(
                "CREATE MACRO next_number(series, n) AS n + CAST(MAP {" + ends + "} AS MAP(VARCHAR, BIGINT))[series]");
        for (Map.Entry<String, String> variable : job.variables().entrySet()) {
            database.execute(
                    "SET VARIABLE " + Sql.identifier(variable.getKey()) + " = " + Sql.literal(variable.getValue()));
        }
        database.execute(job.pipeline().referenceSql());
    }

    private void tablesAreEqual() throws SQLException {
        String columns = """
                SELECT concat_ws(' ', table_name, column_name, data_type) FROM information_schema.columns
                WHERE table_catalog = 'memory' AND table_schema = '%s' ORDER BY table_name, ordinal_position""";
        List<String> expected = column(columns.formatted("main"));
        List<String> found = column(columns.formatted("published"));
        if (!found.equals(expected)) {
            differs("has the columns " + found + ", not " + expected);
            return;
        }
        for (String table : column("SELECT table_name FROM duckdb_tables() WHERE NOT temporary ORDER BY ALL")) {
            String difference = "SELECT CAST(t AS VARCHAR) FROM (FROM %2$s.%1$s EXCEPT ALL FROM %3$s.%1$s) t LIMIT 3";
            List<String> missing = column(difference.formatted(Sql.identifier(table), "memory.main", "published"));
            List<String> extra = column(difference.formatted(Sql.identifier(table), "published", "memory.main"));
            if (!missing.isEmpty() || !extra.isEmpty()) {
                differs("lacks " + missing + " and has too many of " + extra + " in " + table);
            }
        }
    }

    private void differs(String how) {
        violations.add(new Violation(Violation.Promise.EQUAL_TO_ONE_MACHINE, job.key() + " " + how));
    }

    private List<String> column(String query) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet rows = database.executeQuery(query)) {
            while (rows.next()) {
                values.add(rows.getString(1));
            }
        }
        return values;
    }
}
