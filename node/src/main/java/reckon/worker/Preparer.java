package reckon.worker;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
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
 * Prepares files while its worker has no task. It uses the memory of the idle slots, so at a run's first task it stores what it
 * has, and gives the other files back.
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
        if (!tasks.hasBeenIdleFor(IDLE) || !slots.tryAcquire()) {
            transport.send(from, new SiteMessage.Prepared(ask.id(), List.of()));
            return;
        }
        Runnable sign = SiteService.nowAndThen(() -> transport.send(from, new SiteMessage.Advancing(ask.id())));
        BooleanSupplier givesWay = () -> {
            sign.run();
            return !tasks.hasBeenIdleFor(IDLE);
        };
        Thread.ofPlatform()
                .name("prepare")
                .stackSize(Kernel.STACK_BYTES)
                .daemon()
                .start(() -> SiteService.reply(transport, from, ask.id(), () -> prepare(ask, givesWay)));
    }

    private SiteMessage prepare(SiteMessage.AskPreparation ask, BooleanSupplier givesWay) {
        try {
            List<Source.PinnedFile> files = ask.source().files();
            settings.inputRoots()
                    .withoutStagingOf(ask.warehouse())
                    .check(ask.root(), Lists.map(files, Source.PinnedFile::path));
            return new SiteMessage.Prepared(
                    ask.id(),
                    Preparation.store(
                            Shelf.of(ask.warehouse(), Scope.of(ask.project(), ask.timeZone())),
                            ask.root(),
                            ask.source(),
                            IntStream.range(0, files.size()).boxed().toList(),
                            ask.algorithms(),
                            scratch,
                            WorkerNode.memoryOf(settings).duckBytesPerSlot(),
                            givesWay));
        } finally {
            slots.release();
        }
    }
}
