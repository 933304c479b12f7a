package reckon.acceptance.stored;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.input.stored.Lots;
import reckon.input.stored.Regrouping;
import reckon.input.stored.Slicing;
import reckon.input.stored.StoredFiles;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.driver.Rewriter;
import reckon.sql.Sql;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.database.Databases;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;
import reckon.task.Preparation;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/** Prepares, regroups and runs {@link Parcels} in this process, with the parts that a leader and a worker use. */
final class RegroupedStory implements AutoCloseable {
    /** About five files' rows. */
    private static final long LOT_BYTES = 20_000;

    /**
     * @param scans what each task of the scan has reported, but for its bytes
     * @param received the rows that each task behind it was told to expect
     */
    record Outcome(List<String> rows, List<String> scans, List<Long> received, long sentBytes) {}

    final MemoryShelves store = new MemoryShelves();
    final Parcels parcels;

    private final Path folder;
    private final String root;
    private final Connection database;
    private final LocalSite site = new LocalSite();
    private final LocalExecution execution;
    private final Shelf shelf;
    private volatile Shelf current = Shelf.none();
    private int runs;

    /** @param lacking what the names lack, as for {@link Forgetful} */
    RegroupedStory(Path folder, Random random, Set<String> lacking) throws IOException, SQLException {
        this.folder = Files.createDirectories(folder);
        root = folder.resolve("input").toString();
        database = Databases.open(Databases.Settings.reading(List.of(folder)));
        parcels = new Parcels(Path.of(root), database, random);
        shelf = new Forgetful(store.shelf(Scope.of("", "UTC")), lacking, ConcurrentHashMap.newKeySet());
        execution = new LocalExecution(folder.resolve("tasks"), 2, MemorySplit.of(1L << 30, 2), _ -> current);
    }

    /** Returns how many lots it has regrouped. */
    int prepare() {
        Depots.awaitTick();
        Pipeline bound = bind();
        Source source = bound.sources().getFirst();
        StoredFiles before = StoredFiles.find(shelf, root, source);
        List<Integer> files = IntStream.range(0, source.files().size())
                .filter(file -> !before.isWhole(file))
                .boxed()
                .toList();
        var _ = Preparation.store(shelf, root, source, files, Map.of(), folder, 1 << 28, () -> false);
        List<Regrouping.Lot> lots = new Lots(StoredFiles.find(shelf, root, source), LOT_BYTES)
                .due(shelf, Slicing.ofSource(planOf(bound, 300), 0).orElseThrow());
        // So little memory gives a slice several pages, and a lot several threads.
        lots.forEach(lot -> Regrouping.store(shelf, root, lot.withThreads(3), folder, 10_000, () -> false));
        return lots.size();
    }

    private Pipeline bind() {
        try (Catalog catalog =
                Catalog.shared(site, root, folder.resolve("warehouse").toString())) {
            return Rewriter.withStableScans(Binder.bind(
                    "story.sql", parcels.sql(), new BindSettings(Map.of(), Instant.EPOCH, "UTC"), catalog::pin));
        }
    }

    private static StagePlan planOf(Pipeline pipeline, long rowsPerTask) {
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(2, 2, 4, 1L << 30));
        return Planner.plan(
                        pipeline,
                        Statistics.NONE,
                        options.switchOff(Rule.COMBINE_EARLY).withRowsPerTask(rowsPerTask))
                .plan();
    }

    /** @param rowsPerTask stands for the number of workers */
    StagePlan plan(long rowsPerTask) {
        Pipeline bound = bind();
        return planOf(
                bound.withSources(Lists.map(
                        bound.sources(),
                        source -> source.withHints(
                                StoredFiles.find(shelf, root, source).hints()))),
                rowsPerTask);
    }

    Outcome runWithoutShelf(StagePlan plan) throws SQLException {
        return run(plan, Shelf.none(), () -> {});
    }

    /** @param afterScan is run before each task behind the scan */
    Outcome run(StagePlan plan, Runnable afterScan) throws SQLException {
        return run(plan, shelf, afterScan);
    }

    private Outcome run(StagePlan plan, Shelf used, Runnable afterScan) throws SQLException {
        current = used;
        Path out = folder.resolve("run-" + runs++);
        List<LocalExecution.FinishedTask> tasks =
                execution.run(plan, root, out, "UTC", new TreeMap<>(), (stage, _, ports, compute) -> {
                    if (stage.id() > 0) {
                        afterScan.run();
                    }
                    return compute.apply(ports);
                });
        List<TaskReport> scans =
                Lists.map(Lists.filter(tasks, task -> task.stage() == 0), LocalExecution.FinishedTask::report);
        return new Outcome(
                rowsIn(out.resolve("best")),
                Lists.map(scans, RegroupedStory::describe),
                Lists.map(tasks, LocalExecution.FinishedTask::receivedRows),
                scans.stream()
                        .flatMap(report -> report.sent().stream())
                        .mapToLong(TaskReport.Sent::bytes)
                        .sum());
    }

    private static String describe(TaskReport report) {
        return report.inputRows() + " "
                + Lists.map(report.sent(), sent -> sent.rows() + " " + sent.digest())
                + report.scans().stream()
                        .flatMap(scan -> scan.reads().stream())
                        .map(read -> read.path() + " " + read.stamp())
                        .sorted()
                        .toList();
    }

    private List<String> rowsIn(Path table) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = database.createStatement();
                ResultSet found =
                        statement.executeQuery("FROM read_parquet(%s)".formatted(Sql.literal(table + "/*.parquet")))) {
            while (found.next()) {
                rows.add(found.getObject(1) + " " + found.getObject(2) + " " + found.getObject(3));
            }
        }
        return rows.stream().sorted().toList();
    }

    @Override
    public void close() throws SQLException {
        try (database;
                site) {
            execution.close();
        }
    }
}
