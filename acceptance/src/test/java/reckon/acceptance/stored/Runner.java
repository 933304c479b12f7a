package reckon.acceptance.stored;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.Delivery;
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
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Scanned;
import reckon.plan.Source;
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

    private static final PlanOptions OPTIONS = PlanOptions.defaults(new PlanOptions.Cluster(2, 2, 4, 1L << 30));

    private final Path scratch;
    private final LocalSite site = new LocalSite();
    private final LocalExecution execution;
    private final AtomicInteger opened = new AtomicInteger();
    private volatile Shelf current = Shelf.none();

    Runner(Path scratch) {
        this.scratch = scratch;
        execution = new LocalExecution(scratch.resolve("tasks"), 1, MemorySplit.of(1L << 30, 1), _ -> current);
    }

    private void prepare(Depots depots, Pipeline bound, Shelf shelf, int batches) {
        AtomicInteger left = new AtomicInteger(batches);
        for (Source source : bound.sources()) {
            String root = depots.root().toString();
            StoredFiles stored = StoredFiles.find(shelf, root, source);
            List<Integer> files = IntStream.range(0, source.files().size())
                    .filter(file -> !stored.isWhole(file))
                    .boxed()
                    .toList();
            var _ = Preparation.store(shelf, root, source, files, Map.of(), scratch, 1 << 28, () -> left.decrementAndGet() < 0);
        }
    }

    /**
     * @param batches how many are prepared first, before that node dies
     * @param rowsPerTask moves the splits
     */
    List<Scanned> run(Depots depots, Shelf shelf, int batches, long rowsPerTask, Path out) {
        Pipeline bound = admit(depots, shelf);
        prepare(depots, bound, shelf, batches);
        Pipeline hinted = !shelf.keeps()
                ? bound
                : bound.withSources(Lists.map(
                        bound.sources(),
                        source -> source.withHints(
                                StoredFiles.find(shelf, depots.root().toString(), source)
                                        .hints())));
        current = shelf;
        return execution
                .run(
                        Planner.plan(hinted, Statistics.NONE, OPTIONS.withRowsPerTask(rowsPerTask))
                                .plan(),
                        depots.root(),
                        out,
                        depots.zone(),
                        new TreeMap<>())
                .stream()
                .flatMap(task -> task.report().scans().stream())
                .toList();
    }

    /** The files that the last admission has surveyed. */
    int opened() {
        return opened.get();
    }

    private Pipeline admit(Depots depots, Shelf shelf) {
        opened.set(0);
        String root = depots.root().toString();
        InputSite spread = new SpreadSite(site, new TreeMap<>(Map.of("worker", this))).remembering(shelf);
        try (Catalog catalog =
                Catalog.shared(spread, root, scratch.resolve("warehouse").toString())) {
            Pipeline pipeline = Binder.bind(
                    FILE,
                    depots.sql(),
                    new BindSettings(depots.variables(), Instant.EPOCH, depots.zone()),
                    catalog::pin);
            new Delivery(new InputFiles(root, spread, new TreeMap<>()), depots.list())
                    .requireAsListed(pipeline.sources(), Map.of());
            return Rewriter.withStableScans(pipeline);
        }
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
