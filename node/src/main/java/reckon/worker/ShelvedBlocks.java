package reckon.worker;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.checkpoint.StoredStage;
import reckon.exchange.Checkpoint;
import reckon.exchange.Job;
import reckon.plan.TaskReport;
import reckon.protocol.Order;
import reckon.protocol.Work;
import reckon.work.Shelf;

/** Moves blocks between a worker's pages and the shelf. Its methods block. */
record ShelvedBlocks(PageStore pages, Path scratch) {
    private static final Logger LOG = LoggerFactory.getLogger(ShelvedBlocks.class);

    /** One that has waited so long for a slow store only holds on to its pages. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Returns its place, unless it was not stored. */
    Optional<String> store(Checkpoint checkpoint, Supplier<Work> work, long askedNanos) {
        if (checkpoint.tasks().isEmpty() || System.nanoTime() - askedNanos > LONGEST_WAIT_NANOS) {
            return Optional.empty();
        }
        try {
            return Optional.of(new StoredStage(Shelf.of(work.get().settings()), checkpoint.stage())
                    .store(checkpoint, pages::read, scratch));
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.info("Run {}: a checkpoint was not stored: {}", checkpoint.run(), e.toString());
            return Optional.empty();
        }
    }

    TaskReport restore(Job job, Order.Restore stored, Work work) {
        var ports = new JobPorts(job, pages, Turn.now());
        StoredStage.Pages sink = (output, partition, page) -> job.addStored(
                output, partition, ports.keep(stored.stage().outputs().get(output), partition, page));
        return job.restoredAs(new StoredStage(Shelf.of(work.settings()), stored.stage())
                .restore(job.task(), stored.place(), sink, job::isCancelled));
    }
}
