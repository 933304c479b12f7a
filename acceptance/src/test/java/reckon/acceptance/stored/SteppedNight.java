package reckon.acceptance.stored;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.records.InputVersions;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.InputFiles;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.input.site.SpreadSite;
import reckon.input.stored.StoredFiles;
import reckon.plan.ExpectedFile;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.driver.Rewriter;
import reckon.sql.Sql;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;
import reckon.task.Preparation;
import reckon.warehouse.Warehouse;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/** Takes a night through the leader's own admission, its tasks and the checks before its commit, and tells of each step. */
final class SteppedNight implements RemoteSite, AutoCloseable {
    private static final PlanOptions.Cluster CLUSTER = new PlanOptions.Cluster(2, 2, 4, 1L << 30);

    /** What is stored of the input as it is at first, whether or not that may be billed. */
    enum Stored {
        NOTHING,
        ROWS,
        CHECKPOINTS
    }

    private final Path scratch;
    private final Connection database;
    private final LocalSite site = new LocalSite();
    private final LocalExecution execution;
    private final AtomicInteger restoredTasks = new AtomicInteger();
    private volatile Shelf shelf = Shelf.none();
    private volatile Runnable onStep = () -> {};
    private int reusedFiles;
    private int outputs;

    SteppedNight(Path folder, Connection database) throws IOException {
        this.database = database;
        scratch = Files.createDirectories(folder.resolve("scratch"));
        execution = new LocalExecution(scratch.resolve("tasks"), 1, MemorySplit.of(1L << 30, 1), _ -> shelf);
    }

    /**
     * Each depot's cents, as in {@code 1=200 2=300}.
     *
     * @param steps is called before the listing, around each survey and each check, before the tasks and before the commit
     */
    String bill(String root, String format, Stored stored, List<ExpectedFile> list, Runnable steps)
            throws SQLException {
        String sql =
                "CREATE TABLE bills AS SELECT depot, sum(cents) AS cents FROM 'events/*.%s' WHERE kind = 0 GROUP BY depot;"
                        .formatted(format);
        shelf = stored == Stored.NOTHING ? Shelf.none() : new MemoryShelves().shelf(Scope.of("", "UTC"));
        store(root, sql, stored);
        onStep = steps;
        steps.run();
        InputSite spread = new SpreadSite(site, new TreeMap<>(Map.of("worker", this))).remembering(shelf);
        Pipeline admitted = Planning.with(
                ApiJson.MAPPER.convertValue(
                        list.isEmpty()
                                ? Map.of("sql", sql, "input", root)
                                : Map.of("sql", sql, "input", root, "expect", list),
                        PipelineRequest.class),
                Instant.EPOCH,
                Catalog.shared(spread, root, scratch.toString()),
                spread,
                PublishedView.of(Warehouse.open(scratch.toString()), null),
                CLUSTER,
                Planning::pipeline);
        steps.run();
        Path out = scratch.resolve("out-" + outputs++);
        List<Scanned> scans = run(root, admitted, stored, out);
        reusedFiles +=
                scans.stream().mapToInt(scan -> scan.reusedFiles().size()).sum();
        steps.run();
        var _ = InputVersions.recordOf(new InputFiles(root, spread, new TreeMap<>()), admitted.sources(), list, scans);
        try (Statement statement = database.createStatement();
                ResultSet bills =
                        statement.executeQuery("SELECT string_agg(depot || '=' || cents, ' ' ORDER BY depot) FROM "
                                + Sql.literal(out + "/**/*.parquet"))) {
            bills.next();
            return bills.getString(1);
        }
    }

    private void store(String root, String sql, Stored stored) {
        if (stored == Stored.NOTHING) {
            return;
        }
        try (Catalog catalog = Catalog.shared(site, root, scratch.toString())) {
            Pipeline bound =
                    Binder.bind("pipeline", sql, new BindSettings(Map.of(), Instant.EPOCH, "UTC"), catalog::pin);
            if (stored == Stored.CHECKPOINTS) {
                var _ = run(root, bound, stored, scratch.resolve("out-" + outputs++));
            } else {
                Source source = Rewriter.withStableScans(bound).sources().getFirst();
                List<Integer> all =
                        IntStream.range(0, source.files().size()).boxed().toList();
                var _ = Preparation.store(shelf, root, source, all, Map.of(), scratch, 1 << 28, () -> false);
            }
        }
    }

    private List<Scanned> run(String root, Pipeline bound, Stored stored, Path out) {
        Pipeline pipeline = Rewriter.withStableScans(bound);
        if (stored == Stored.ROWS) {
            pipeline = pipeline.withSources(Lists.map(
                    pipeline.sources(),
                    source -> source.withHints(
                            StoredFiles.find(shelf, root, source).hints())));
        }
        StagePlan plan = Planner.plan(
                        pipeline, Statistics.NONE, PlanOptions.defaults(CLUSTER).withRowsPerTask(700))
                .plan();
        LocalExecution.Shortcut shortcut = stored == Stored.CHECKPOINTS
                ? new Checkpoints(shelf, plan, root, scratch, _ -> restoredTasks.incrementAndGet())
                : LocalExecution.Shortcut.NONE;
        return execution.run(plan, root, out, "UTC", new TreeMap<>(), shortcut).stream()
                .flatMap(task -> task.report().scans().stream())
                .toList();
    }

    void assertStoredWorkWasUsed() {
        assertThat(reusedFiles).isPositive();
        assertThat(restoredTasks).hasPositiveValue();
    }

    private <T> CompletableFuture<Optional<T>> step(Supplier<T> work) {
        onStep.run();
        T answer = work.get();
        onStep.run();
        return completedFuture(Optional.of(answer));
    }

    @Override
    public CompletableFuture<Optional<List<Survey>>> survey(List<InputSite.SurveyRequest> requests) {
        return step(() -> Lists.map(requests, site::survey));
    }

    @Override
    public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
        return step(() -> site.inspect(inspection));
    }

    @Override
    public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
        return completedFuture(Optional.of(site.sample(request)));
    }

    @Override
    public boolean sendsHeartbeats() {
        return true;
    }

    @Override
    public void close() {
        execution.close();
        site.close();
    }
}
