package reckon.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Format;
import reckon.plan.Json;
import reckon.plan.Pinning;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.database.Databases;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.write.SqlWriter;

/** Binds pipelines over a folder, and runs them both as written and as written back from their plans. */
public final class Workbench implements AutoCloseable {
    public static final BindSettings SETTINGS = new BindSettings(
            Map.of("day", "2027-01-04", "odd", "it's; --"), Instant.parse("2027-01-04T23:30:00Z"), "UTC");

    private final Path folder;
    private final BindSettings settings;
    private final Session stock;
    private final Session planned;

    Workbench(Path folder) throws SQLException {
        this(folder, SETTINGS.timeZone());
    }

    public Workbench(Path folder, String zone) throws SQLException {
        this(folder, zone, Instant.parse("2027-01-04T23:30:00Z"));
    }

    public Workbench(Path folder, String zone, Instant admitted) throws SQLException {
        this.settings = new BindSettings(SETTINGS.variables(), admitted, zone);
        this.folder = folder;
        this.stock = open(Databases.WRITTEN_SQL_DISABLES);
        this.planned = open(Databases.PLANNED_SQL_DISABLES);
        stock.setVariables(SETTINGS.variables());
        stock.execute("CREATE MACRO next_number(series, n) AS CAST(n AS BIGINT)");
    }

    private Session open(String disabled) throws SQLException {
        return new Session(
                Databases.open(new Databases.Settings(1, 0, null, settings.timeZone(), List.of(folder), disabled)));
    }

    public void write(String path, String query) {
        folder.resolve(path).getParent().toFile().mkdirs();
        stock.execute(
                "COPY (" + query + ") TO " + Sql.literal(folder.resolve(path).toString()));
    }

    public Pipeline bind(String sql) {
        Pipeline pipeline = Binder.bind("test.sql", sql, settings, this::resolve);
        pipeline.steps().forEach(step -> PlanChecker.check(step.body(), pipeline));
        assertThat(Json.BINARY.readValue(Json.BINARY.writeValueAsBytes(pipeline), Pipeline.class))
                .isEqualTo(pipeline);
        return pipeline;
    }

    /** Asserts that each output has the rows and types that DuckDB gives for the pipeline as written. */
    Pipeline assertSameAsStock(String sql) {
        Pipeline pipeline = bind(sql);
        run(pipeline, planned);
        stock.execute("BEGIN");
        try {
            stock.execute(sql.replaceAll("'([\\w/*]+\\.(parquet|csv))'", "'" + folder + "/$1'"));
            for (Pipeline.Step step : pipeline.steps()) {
                if (step.role() == Pipeline.Role.OUTPUT) {
                    assertThat(rows(planned, output(step)))
                            .as(step.name())
                            .isEqualTo(rows(stock, Sql.identifier(step.name())));
                }
            }
        } finally {
            stock.execute("ROLLBACK");
        }
        return pipeline;
    }

    /** The rows of the last step, as text. */
    public List<String> run(String sql) {
        Pipeline pipeline = bind(sql);
        run(pipeline, planned);
        List<String> rows = rows(planned, output(pipeline.steps().getLast()));
        return rows.subList(1, rows.size());
    }

    /** A line of names and types, then the sorted rows. */
    public static List<String> rows(Session session, String table) {
        List<String> rows = new ArrayList<>();
        rows.add(String.valueOf(
                        session.column("SELECT column_name || ' ' || column_type FROM (DESCRIBE FROM " + table + ")"))
                .replace("\"NULL\"", "INTEGER"));
        rows.addAll(session.column("SELECT CAST(row(*COLUMNS(*)) AS VARCHAR) FROM " + table + " ORDER BY 1"));
        return rows;
    }

    private static String output(Pipeline.Step step) {
        return "(SELECT " + Sql.commas(step.body().columns(), c -> Sql.name(c) + " AS " + Sql.identifier(c.name()))
                + " FROM " + table(step.name()) + ")";
    }

    private static String table(String step) {
        return Sql.identifier("step " + step);
    }

    void run(Pipeline pipeline, Session session) {
        for (Pipeline.Step step : pipeline.steps()) {
            // Shuffled, since no operator may rely on the order of its input.
            session.execute("CREATE OR REPLACE TABLE " + table(step.name()) + " AS FROM ("
                    + select(step.body(), pipeline) + ") ORDER BY hash(row(*COLUMNS(*)))");
        }
    }

    private String select(Rel rel, Pipeline pipeline) {
        return new SqlWriter(part -> serve(part, pipeline), 0).select(rel);
    }

    private Optional<String> serve(Rel rel, Pipeline pipeline) {
        return Optional.ofNullable(
                switch (rel) {
                    case Rel.Scan scan ->
                        rename(
                                scan.columns().stream()
                                        .map(c -> Sql.identifier(c.name()))
                                        .toList(),
                                scan.columns(),
                                read(pipeline.sources().get(scan.source()).spec()));
                    case Rel.Read read ->
                        rename(read.origins().stream().map(Sql::name).toList(), read.columns(), table(read.step()));
                    case Rel.Numbering numbering ->
                        select(
                                Rel.Project.extend(
                                        numbering.input(),
                                        List.of(new Assignment(
                                                numbering.result(),
                                                numbering.ordinal().ref()))),
                                pipeline);
                    default -> null;
                });
    }

    private static String rename(List<String> origins, List<Column> columns, String table) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> origins.get(i) + " AS " + Sql.name(columns.get(i)) + ", ")
                .collect(Collectors.joining("", "SELECT ", "true AS nothing FROM " + table));
    }

    private String read(SourceSpec spec) {
        return (spec.format() == Format.CSV ? "read_csv(" : "read_parquet(")
                + Sql.list(
                        spec.globs().stream().map(glob -> folder + "/" + glob).toList())
                + spec.options().entrySet().stream()
                        .map(option -> ", " + option)
                        .collect(Collectors.joining()) + ")";
    }

    public Source resolve(SourceSpec spec) {
        List<String> names = stock.column("SELECT column_name FROM (DESCRIBE FROM " + read(spec) + ")");
        List<String> types = stock.column("SELECT column_type FROM (DESCRIBE FROM " + read(spec) + ")");
        List<Source.Field> fields = IntStream.range(0, names.size())
                .mapToObj(i -> new Source.Field(names.get(i), Types.parse(stock.connection(), types.get(i)), 0))
                .toList();
        return new Source(spec, fields, List.of(), Pinning.NONE);
    }

    public static List<Rel> operators(Pipeline pipeline) {
        return pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .toList();
    }

    @Override
    public void close() {
        stock.close();
        planned.close();
    }
}
