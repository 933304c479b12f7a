package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.TaskReport;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.driver.ReadFields;
import reckon.planner.explain.Explanation;
import reckon.planner.stage.Planned;
import reckon.sample.SampledStatistics;
import reckon.sql.Sql;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.database.Databases;
import reckon.sql.reference.OutputComparison;
import reckon.sql.reference.ReferenceRun;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;

/** Binds, plans and runs pipelines in this process, on the files in {@link #input}, and compares them with the reference. */
public final class InProcess implements AutoCloseable {
    /** Every rule on, for four workers of two slots. */
    public static final PlanOptions OPTIONS = PlanOptions.defaults(new PlanOptions.Cluster(4, 4, 8, 1L << 30));

    private static final Map<String, String> VARIABLES = Map.of("day", "2027-01-04");
    private static final String FILE_NAME = "test.sql";

    /** @param output one subfolder for each table */
    public record Run(Planned planned, List<LocalExecution.FinishedTask> tasks, Path output) {
        public boolean uses(Class<? extends Rel> operator) {
            return steps().anyMatch(step -> step.body().operators().anyMatch(operator::isInstance));
        }

        /** The keys of each edge that hashes rows to several partitions. */
        public List<List<String>> hashKeys() {
            return planned.plan().edges().stream()
                    .filter(edge -> edge.routing() instanceof Edge.Routing.Hash && edge.partitions() > 1)
                    .map(edge ->
                            edge.routing().columns().stream().map(Column::name).toList())
                    .toList();
        }

        public long mostRowsInOneTask() {
            return tasks.stream()
                    .mapToLong(LocalExecution.FinishedTask::receivedRows)
                    .max()
                    .orElseThrow();
        }

        public long rowsSent() {
            return sent().mapToLong(TaskReport.Sent::rows).sum();
        }

        /** By the steps that end in such an operator. */
        public long rowsSentBy(Class<? extends Rel> operator) {
            return rowsSentBy(operator::isInstance);
        }

        public long rowsSentBy(Predicate<Rel> body) {
            List<Stage.Sink> sinks = steps().filter(step -> body.test(step.body()))
                    .flatMap(step -> step.sinks().stream())
                    .toList();
            return sent().filter(sent -> sinks.contains(new Stage.Sink.Send(sent.edge())))
                    .mapToLong(TaskReport.Sent::rows)
                    .sum();
        }

        private Stream<Stage.Step> steps() {
            return planned.plan().stages().stream().flatMap(stage -> stage.steps().stream());
        }

        private Stream<TaskReport.Sent> sent() {
            return tasks.stream().flatMap(task -> task.report().sent().stream());
        }
    }

    private final Path folder;
    private final String timeZone;
    private Instant clock = Instant.EPOCH;
    private final LocalSite site = new LocalSite();
    private final LocalExecution execution;
    private final Map<String, Path> references = new HashMap<>();
    private int outputs;

    public InProcess(Path folder) {
        this(folder, "UTC");
    }

    public InProcess(Path folder, String timeZone) {
        this(folder, timeZone, MemorySplit.of(2L << 30, 2));
    }

    /** @param memory of a worker with two slots */
    public InProcess(Path folder, String timeZone, MemorySplit memory) {
        this.folder = folder;
        this.timeZone = timeZone;
        execution = new LocalExecution(folder.resolve("scratch"), 2, memory);
    }

    /** Write all input before the first {@link #check}: the reference of a pipeline is computed once. */
    public Path input() {
        return folder.resolve("input");
    }

    /** Writes a query's rows, in their order, as {@code name/*.parquet}. */
    public void write(String name, int files, String query) {
        try {
            Path target = Files.createDirectories(input().resolve(name));
            try (Connection database = Databases.open(Databases.Settings.reading(List.of(target)));
                    Statement statement = database.createStatement()) {
                statement.execute(
                        "CREATE TABLE written AS SELECT *, ntile(" + files + ") OVER () AS part FROM (" + query + ")");
                for (int part = 1; part <= files; part++) {
                    statement.execute("COPY (SELECT * EXCLUDE (part) FROM written WHERE part = " + part + ") TO "
                            + Sql.literal(target.resolve(part + ".parquet").toString()));
                }
            }
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** With statistics from samples of the input. */
    public Planned plan(String sql, PlanOptions options) {
        return plan(sql, null, options);
    }

    /** @param statistics null to sample the input */
    public Planned plan(String sql, Statistics statistics, PlanOptions options) {
        return bound(
                sql, (pipeline, sampled) -> Planner.plan(pipeline, statistics == null ? sampled : statistics, options));
    }

    /** For later plans, but not for the reference run. */
    public void setClock(Instant admitted) {
        clock = admitted;
    }

    /** Uses a pipeline and its statistics while its samples exist. */
    public <T> T bound(String sql, BiFunction<Pipeline, Statistics, T> use) {
        try (Catalog catalog = Catalog.shared(
                site, input().toString(), folder.resolve("warehouse").toString())) {
            Pipeline pipeline = Binder.bind(FILE_NAME, sql, new BindSettings(VARIABLES, clock, timeZone), catalog::pin);
            try (SampledStatistics statistics = SampledStatistics.open(ReadFields.of(pipeline), catalog::sample)) {
                return use.apply(pipeline, statistics);
            }
        }
    }

    public Run run(String sql, PlanOptions options) {
        return run(plan(sql, options));
    }

    public Run run(Planned planned) {
        Path output = nextOutput();
        return new Run(planned, execution.run(planned.plan(), input(), output, timeZone, new TreeMap<>()), output);
    }

    /** Runs the pipeline, and asserts that every table has the reference's columns, types and rows. */
    public Run check(String sql, PlanOptions options) {
        return check(sql, null, options);
    }

    public Run check(String sql, Statistics statistics, PlanOptions options) {
        Run run = run(plan(sql, statistics, options));
        assertSameRows(references.computeIfAbsent(sql, this::reference), run);
        return run;
    }

    public void assertSameRows(Run expected, Run actual) {
        assertSameRows(expected.output(), actual);
    }

    private static void assertSameRows(Path expected, Run actual) {
        assertThat(OutputComparison.of(expected, actual.output()).differences())
                .as(() -> Explanation.of(actual.planned()).text())
                .isEmpty();
    }

    private Path reference(String sql) {
        Path output = nextOutput();
        new ReferenceRun(input(), null, VARIABLES, Map.of(), timeZone, 2, true).run(FILE_NAME, sql, output);
        return output;
    }

    private Path nextOutput() {
        return folder.resolve("output-" + outputs++);
    }

    @Override
    public void close() {
        execution.close();
        site.close();
    }
}
