package reckon.worker;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import reckon.input.stored.Regrouping;
import reckon.net.Transport;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.site.SiteMessage;
import reckon.site.SiteService;
import reckon.task.Kernel;
import reckon.task.Preparation;
import reckon.work.Scope;
import reckon.work.Shelf;

/**
 * Prepares files while its worker has no task but those of small runs. It uses the memory of the idle slots, so at another run's
 * first task it stores what it has, and gives the other files back.
 */
final class Preparer {
    /** A run has short gaps between its stages. */
    private static final Duration IDLE = Duration.ofMillis(300);

    private final TaskRunner tasks;
    private final WorkerNode.Settings settings;
    private final Path scratch;
    private final Semaphore slots;

    Preparer(TaskRunner tasks, WorkerNode.Settings settings, Path scratch) {
        this.tasks = tasks;
        this.settings = settings;
        this.scratch = scratch;
        this.slots = new Semaphore(settings.slots());
    }

    /** Does not block. */
    void handle(Transport transport, String from, SiteMessage.AskPreparation ask) {
        start(transport, from, new SiteMessage.Prepared(ask.id(), List.of()), givesWay -> prepare(ask, givesWay));
    }

    void handle(Transport transport, String from, SiteMessage.AskRegrouping ask) {
        start(transport, from, new SiteMessage.Regrouped(ask.id(), false), givesWay -> regroup(ask, givesWay));
    }

    private void start(
            Transport transport, String from, SiteMessage ifBusy, Function<BooleanSupplier, SiteMessage> work) {
        if (!tasks.hasBeenIdleFor(IDLE) || !slots.tryAcquire()) {
            transport.send(from, ifBusy);
            return;
        }
        Thread.ofPlatform()
                .name("prepare")
                .stackSize(Kernel.STACK_BYTES)
                .daemon()
                .start(() -> SiteService.reply(transport, from, ifBusy.id(), () -> {
                    try (SignsOfWork signs =
                            new SignsOfWork(() -> transport.send(from, new SiteMessage.Advancing(ifBusy.id())))) {
                        return work.apply(() -> {
                            signs.noteStep();
                            return !tasks.hasBeenIdleFor(IDLE);
                        });
                    } finally {
                        slots.release();
                    }
                }));
    }

    private void checkRoots(String warehouse, String root, Source source) {
        settings.inputRoots()
                .withoutStagingOf(warehouse)
                .check(root, Lists.map(source.files(), Source.PinnedFile::path));
    }

    private SiteMessage regroup(SiteMessage.AskRegrouping ask, BooleanSupplier givesWay) {
        checkRoots(ask.warehouse(), ask.root(), ask.lot().source());
        return new SiteMessage.Regrouped(
                ask.id(),
                Regrouping.store(
                        Shelf.of(ask.warehouse(), Scope.of(ask.project(), ask.timeZone())),
                        ask.root(),
                        ask.lot().withThreads(Math.min(ask.lot().threads(), settings.slots())),
                        scratch,
                        WorkerNode.memoryOf(settings).operatorBytesPerSlot(),
                        givesWay));
    }

    private SiteMessage prepare(SiteMessage.AskPreparation ask, BooleanSupplier givesWay) {
        checkRoots(ask.warehouse(), ask.root(), ask.source());
        return new SiteMessage.Prepared(
                ask.id(),
                Preparation.store(
                        Shelf.of(ask.warehouse(), Scope.of(ask.project(), ask.timeZone())),
                        ask.root(),
                        ask.source(),
                        IntStream.range(0, ask.source().files().size()).boxed().toList(),
                        ask.algorithms(),
                        scratch,
                        WorkerNode.memoryOf(settings).duckBytesPerSlot(),
                        givesWay));
    }
}
