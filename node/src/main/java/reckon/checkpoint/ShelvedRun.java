package reckon.checkpoint;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.input.Parallel;
import reckon.plan.PlanningThread;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.StoredFormat;
import reckon.protocol.NamedStage;
import reckon.protocol.Order;
import reckon.protocol.Result;
import reckon.schedule.StoredWork;
import reckon.work.Bundle;
import reckon.work.Name;
import reckon.work.Shelf;

/** The shelf as the scheduler sees it for one execution. Each request has a thread of its own. */
public final class ShelvedRun implements StoredWork {
    private static final Logger LOG = LoggerFactory.getLogger(ShelvedRun.class);
    private static final StoredFormat FORMAT = new StoredFormat(1);
    private static final int LOOKS_AT_ONCE = 16;

    /** Of this process. So many pile up only while the store is away. */
    private static final Semaphore WRITES = new Semaphore(1_024);

    private record TallyOf(String runId) {}

    private final StagePlan plan;
    private final RunSettings settings;
    private final BooleanSupplier isPrivate;
    private final Path scratch;
    private final Executor schedulersThread;

    /** Made by the first look. Looks follow each other. */
    private volatile @Nullable List<NamedStage> names;

    /** @param isPrivate whether the run shares no stored work with others */
    public ShelvedRun(
            StagePlan plan, RunSettings settings, BooleanSupplier isPrivate, Path scratch, Executor schedulersThread) {
        this.plan = plan;
        this.settings = settings;
        this.isPrivate = isPrivate;
        this.scratch = scratch;
        this.schedulersThread = schedulersThread;
    }

    @Override
    public void find(Consumer<Found> then) {
        var _ = Parallel.start("stored-work", this::look)
                .exceptionally(failure -> {
                    LOG.warn("Run {} goes on without stored work", settings.runId(), failure);
                    return new Found(List.of(), null);
                })
                .thenAccept(found -> schedulersThread.execute(() -> then.accept(found)));
    }

    private Found look() {
        Shelf shelf = Shelf.of(settings);
        var tally = Parallel.start("stored-work", () -> tallyOn(shelf));
        List<NamedStage> named = names;
        if (named == null) {
            named = PlanningThread.call(() -> StageNames.of(shelf, plan, settings, isPrivate.getAsBoolean()));
            names = named;
        }
        List<Stage> stages = Parallel.map(
                named,
                LOOKS_AT_ONCE,
                stage -> new Stage(
                        stage,
                        new StoredStage(shelf, stage)
                                .find(plan.stages().get(stage.id()).tasks())));
        return new Found(stages, Parallel.await(tally).orElse(null));
    }

    private Optional<Order.Tally> tallyOn(Shelf shelf) {
        Name name = shelf.name(new TallyOf(settings.runId()));
        return Optional.ofNullable(shelf.index(name).get(name))
                .flatMap(entry -> shelf.read(name, List.of(entry)).next())
                .map(bytes -> FORMAT.unpack(bytes, Order.Tally.class, "A run's tally"));
    }

    @Override
    public void keep(NamedStage stage, List<Result> results) {
        write(shelf ->
                new StoredStage(shelf, stage).keep(settings.runId() + "." + settings.execution(), results, scratch));
    }

    @Override
    public void keep(Order.Tally tally) {
        write(shelf -> {
            Name name = shelf.name(new TallyOf(settings.runId()));
            try (Bundle bundle = shelf.create(name, scratch)) {
                bundle.add(name, FORMAT.pack(tally));
                var _ = bundle.finishOrDrop();
            }
        });
    }

    private void write(Consumer<Shelf> request) {
        if (WRITES.tryAcquire()) {
            Thread.ofVirtual().name("stored-work").start(() -> {
                try {
                    request.accept(Shelf.of(settings));
                } finally {
                    WRITES.release();
                }
            });
        }
    }
}
