package reckon.coordinator.running;

import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.checkpoint.Latest;
import reckon.checkpoint.PlanNotes;
import reckon.checkpoint.StageNames;
import reckon.checkpoint.StoredStage;
import reckon.coordinator.records.ActiveRun;
import reckon.input.Parallel;
import reckon.plan.PlanningThread;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.protocol.NamedStage;
import reckon.protocol.Order;
import reckon.protocol.Result;
import reckon.schedule.StoredWork;
import reckon.work.Shelf;

/** The shelf as the scheduler sees it for one execution. Each request has a thread of its own. */
final class ShelvedRun implements StoredWork {
    private static final Logger LOG = LoggerFactory.getLogger(ShelvedRun.class);
    private static final int LOOKS_AT_ONCE = 16;

    /** Of this process. So many pile up only while the store is away, and more are dropped. */
    private static final Semaphore WRITES = new Semaphore(512);

    private record TallyOf(String runId) {}

    private final ActiveRun active;
    private final StagePlan plan;
    private final RunSettings settings;
    private final Path scratch;
    private final Executor schedulersThread;

    /** Made by the first look. Looks follow each other. */
    private volatile @Nullable List<NamedStage> names;

    ShelvedRun(ActiveRun active, Path scratch, Executor schedulersThread) {
        this.active = active;
        this.plan = active.stages();
        this.settings = active.settings();
        this.scratch = scratch;
        this.schedulersThread = schedulersThread;
    }

    private boolean sharesNoWork() {
        return !active.plan().request().reuses();
    }

    @Override
    public void find(Consumer<Found> then) {
        var _ = Parallel.start("stored-work", this::look)
                .exceptionally(failure -> {
                    LOG.warn("Run {} goes on without stored work", settings.runId(), failure);
                    return new Found(List.of(), null, true);
                })
                .thenAccept(found -> schedulersThread.execute(() -> then.accept(found)));
    }

    private Found look() {
        var isWhole = new AtomicBoolean(true);
        Shelf shelf = Shelf.of(settings).telling(_ -> isWhole.set(false));
        var tally = Parallel.start("stored-work", () -> tallyOn(shelf).get());
        List<NamedStage> named = names;
        if (named == null) {
            named = PlanningThread.call(
                    () -> StageNames.of(shelf, plan, settings.input(), settings.runId(), sharesNoWork()));
            names = named;
        }
        List<Stage> stages = Parallel.map(
                named,
                LOOKS_AT_ONCE,
                stage -> new Stage(
                        stage,
                        new StoredStage(shelf, stage)
                                .find(plan.stages().get(stage.id()).tasks())));
        return new Found(stages, Parallel.await(tally).orElse(null), isWhole.get());
    }

    private Latest<Order.Tally> tallyOn(Shelf shelf) {
        return new Latest<>(shelf, new TallyOf(settings.runId()), Order.Tally.class);
    }

    @Override
    public void keep(NamedStage stage, List<Result> results) {
        write(shelf ->
                new StoredStage(shelf, stage).keep(settings.runId() + "." + settings.execution(), results, scratch));
    }

    @Override
    public void keep(Order.Tally tally) {
        write(shelf -> tallyOn(shelf).put(tally, scratch));
    }

    @Override
    public void note(SortedMap<String, Long> sparedMillis) {
        write(shelf -> {
            // An inquest's plan is none that a submission would get.
            if (active.plan().inquest() == null && !sharesNoWork()) {
                PlanningThread.call(() -> PlanNotes.of(
                                shelf, settings.input(), plan, active.plan().revisable(), sparedMillis))
                        .keep(shelf, active.run().key(), scratch);
            }
        });
    }

    private void write(Consumer<Shelf> request) {
        if (WRITES.tryAcquire()) {
            Thread.ofVirtual().name("stored-work").start(() -> {
                try {
                    request.accept(Shelf.of(settings));
                } catch (RuntimeException e) {
                    LOG.warn("Run {} could not store its work", settings.runId(), e);
                } finally {
                    WRITES.release();
                }
            });
        }
    }
}
