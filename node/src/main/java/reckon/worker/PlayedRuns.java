package reckon.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.driver.Planner;
import reckon.planner.driver.ReadFields;
import reckon.protocol.Topology;
import reckon.sample.MadeUpJob;
import reckon.sample.SampledStatistics;
import reckon.schedule.RunRequest;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.task.Folders;
import reckon.task.Kernel;
import reckon.task.MemorySplit;

/**
 * Runs the {@link MadeUpJob} on a {@link PlayedCluster}. The real planner plans it, so that it uses whatever real plans
 * use, and pinning it warms what a worker does for an admission.
 */
final class PlayedRuns implements AutoCloseable {
    /** A real cluster has both large blocks, which are folded, and crowds of tiny ones, which are relayed. */
    private record Variant(int workers, Topology topology, int tasks, int rowGroups) {}

    private static final List<Variant> VARIANTS = List.of(
            new Variant(4, Topology.FLAT, 4, 2),
            new Variant(9, Topology.MIXED, 32, 30),
            new Variant(6, Topology.FLAT, 12, 8));

    private static final long LEAST_HEAP_BYTES = 500 << 20;
    private static final int MOST_ROWS = 250_000;
    /** The played workers keep their pages outside the tasks' budget. */
    private static final int BUDGET_BYTES_PER_ROW = 1_000;

    private final Path folder;
    private final MemorySplit memory;
    private final int rows;
    private final Map<Integer, StagePlan> plans = new HashMap<>();

    /** @param folder its own, which it deletes at the end */
    PlayedRuns(Path folder, MemorySplit memory) {
        this.folder = folder;
        this.memory = memory;
        rows = Math.clamp(memory.operatorBytesPerSlot() / BUDGET_BYTES_PER_ROW, 1, MOST_ROWS);
    }

    /** A small worker has no room for the planner beside its tasks. */
    boolean fits() {
        return memory.heapBytes() >= LEAST_HEAP_BYTES;
    }

    /** Takes a second or a few, and returns whether the run finished before it was stopped. */
    synchronized boolean play(int round, BooleanSupplier stopped) {
        int number = round % VARIANTS.size();
        Variant variant = VARIANTS.get(number);
        Path input = folder.resolve("input-" + number);
        Path scratch = folder.resolve("run");
        if (stopped.getAsBoolean()) {
            return false;
        }
        try (Kernel kernel = new Kernel(scratch, 1, memory)) {
            if (!plans.containsKey(number)) {
                MadeUpJob.write(input, number, rows, variant.rowGroups());
                plans.put(number, PlanningThread.call(() -> plan(input.toString(), variant), () -> {
                    if (stopped.getAsBoolean()) {
                        throw new CancellationException();
                    }
                }));
            }
            RunSettings settings = new RunSettings(
                    "warm-up", input.toString(), scratch.resolve("warehouse").toString(), "UTC", new TreeMap<>(), 0);
            RunRequest request = new RunRequest(plans.get(number), settings, List.of());
            return new PlayedCluster(request, variant.workers(), variant.topology(), kernel, scratch).play(stopped);
        } catch (CancellationException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Folders.deleteIfPossible(scratch);
        }
    }

    private StagePlan plan(String input, Variant variant) {
        int workers = variant.workers();
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(workers, workers, workers, 1 << 30))
                .withRowsPerTask(Math.ceilDiv(rows / 4, variant.tasks()));
        try (LocalSite site = LocalSite.ofMadeUpFiles();
                Catalog catalog = Catalog.shared(site, input, input)) {
            Pipeline pipeline = Binder.bind(
                    "warm-up", MadeUpJob.sql(), new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"), catalog::pin);
            try (SampledStatistics statistics = SampledStatistics.open(ReadFields.of(pipeline), catalog::sample)) {
                return Planner.plan(pipeline, statistics, options).plan();
            }
        }
    }

    /** Waits for a round that is under way. */
    @Override
    public synchronized void close() {
        plans.clear();
        Folders.deleteIfPossible(folder);
    }
}
