package reckon.acceptance.stored;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.delivery.ScannedChecksums;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.input.site.SpreadSite;
import reckon.input.stored.StoredFiles;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Scanned;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.driver.Rewriter;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;
import reckon.task.Preparation;
import reckon.work.Shelf;

/** Admits, prepares and runs in this process, with the parts that a leader and a worker use. */
final class Runner implements RemoteSite, AutoCloseable {
    static final String FILE = "story.sql";

    /**
     * @param batches how many are prepared first, before that node dies
     * @param rowsPerTask moves the splits
     */
    record Way(int batches, long rowsPerTask, boolean checkpoints) {}

    private static final PlanOptions OPTIONS = PlanOptions.defaults(new PlanOptions.Cluster(2, 2, 4, 1L << 30));

    private final Path scratch;
    private final LocalSite site = new LocalSite();
    private final LocalExecution execution;
    private final AtomicInteger opened = new AtomicInteger();
    private final Queue<TaskReport> restored = new ConcurrentLinkedQueue<>();
    private volatile Shelf current = Shelf.none();

    Runner(Path scratch) {
        this.scratch = scratch;
        execution = new LocalExecution(scratch.resolve("tasks"), 1, MemorySplit.of(1L << 30, 1), _ -> current);
    }

    private void prepare(String root, Pipeline bound, Shelf shelf, int batches, ScannedChecksums checksums) {
        AtomicInteger left = new AtomicInteger(batches);
        for (Source source : bound.sources()) {
            StoredFiles stored = StoredFiles.find(shelf, root, source);
            List<Integer> files = IntStream.range(0, source.files().size())
                    .filter(file -> !stored.isWhole(file))
                    .boxed()
                    .toList();
            Map<String, String> wanted = checksums.wantedOf(Lists.map(files, source.files()::get));
            Preparation.store(shelf, root, source, files, wanted, scratch, 1 << 28, () -> left.decrementAndGet() < 0)
                    .forEach(outcome ->
                            checksums.note(source.files().get(outcome.file()).path(), outcome.digest()));
        }
        checksums.keep();
    }

    /** @param batches how many are prepared between binding and the comparison with the list */
    Pipeline admit(Depots depots, Shelf shelf, int batches) {
        opened.set(0);
        String root = depots.rootWithExclusions();
        InputSite spread = new SpreadSite(site, new TreeMap<>(Map.of("worker", this))).remembering(shelf);
        try (Catalog catalog =
                Catalog.shared(spread, root, scratch.resolve("warehouse").toString())) {
            Pipeline bound = Rewriter.withStableScans(Binder.bind(
                    FILE,
                    depots.sql(),
                    new BindSettings(depots.variables(), Instant.EPOCH, depots.zone()),
                    catalog::pin));
            Delivery delivery = new Delivery(new InputFiles(root, spread, new TreeMap<>()), depots.list());
            if (batches > 0) {
                prepare(root, bound, shelf, batches, delivery.whileScanning(Map.of()));
            }
            delivery.requireAsListed(bound.sources(), Map.of());
            return bound;
        }
    }

    /** @param computing stands around each task that no checkpoint spares */
    List<Scanned> run(Depots depots, Shelf shelf, Way way, LocalExecution.Shortcut computing, Path out) {
        String root = depots.rootWithExclusions();
        Pipeline bound = admit(depots, shelf, way.batches());
        // As the notes of an earlier plan would, so that its checkpoints are met.
        boolean keepsSplits = way.checkpoints() && way.batches() == 0;
        Pipeline hinted = !shelf.keeps()
                ? bound
                : bound.withSources(Lists.map(
                        bound.sources(),
                        source -> source.withHints(
                                keepsSplits
                                        ? ShelfHints.NONE
                                        : StoredFiles.find(shelf, root, source).hints())));
        current = shelf;
        StagePlan plan = Planner.plan(hinted, Statistics.NONE, OPTIONS.withRowsPerTask(way.rowsPerTask()))
                .plan();
        LocalExecution.Shortcut restoring = way.checkpoints()
                ? new Checkpoints(shelf, plan, root, scratch, restored::add)
                : LocalExecution.Shortcut.NONE;
        LocalExecution.Shortcut shortcut = (stage, task, ports, compute) ->
                restoring.run(stage, task, ports, own -> computing.run(stage, task, own, compute));
        return execution.run(plan, root, out, depots.zone(), new TreeMap<>(), shortcut).stream()
                .flatMap(task -> task.report().scans().stream())
                .toList();
    }

    /** The files that the last admission has surveyed, or read for a checksum alone. */
    int opened() {
        return opened.get();
    }

    /** The tasks of all runs so far. */
    int restored() {
        return restored.size();
    }

    /** Whether this very object came with a checkpoint's report. An equal one that a task has made does not count. */
    @SuppressWarnings("ReferenceEquality")
    boolean hasRestored(FileRead read) {
        return restored.stream()
                .flatMap(report -> report.scans().stream())
                .flatMap(scan -> scan.reads().stream())
                .anyMatch(any -> any == read);
    }

    @Override
    public CompletableFuture<Optional<List<Survey>>> survey(List<InputSite.SurveyRequest> requests) {
        List<Survey> surveys = Lists.map(requests, site::survey);
        surveys.forEach(survey -> opened.addAndGet(survey.files().size()));
        return completedFuture(Optional.of(surveys));
    }

    @Override
    public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
        return completedFuture(Optional.of(site.sample(request)));
    }

    @Override
    public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
        opened.addAndGet(inspection.files().size());
        return completedFuture(Optional.of(site.inspect(inspection)));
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
