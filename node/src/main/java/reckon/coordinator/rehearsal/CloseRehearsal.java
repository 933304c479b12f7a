package reckon.coordinator.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.net.Address;
import reckon.task.Folders;

/**
 * Has a leader play a {@link MadeUpClose}, once in its process, when its cluster proves large enough to repay that.
 *
 * @param workers gives their addresses
 * @param busy whether there is real work
 */
public record CloseRehearsal(
        Path folder, Supplier<List<String>> workers, BooleanSupplier busy, BooleanSupplier hasTermEnded)
        implements Runnable {
    /** With workers on so many, the coordinators have cores of their own, and nights have many files. */
    private static final int LEAST_HOSTS = 8;

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final AtomicBoolean BEGUN = new AtomicBoolean();

    @Override
    public void run() {
        while (!BEGUN.get() && !hasTermEnded.getAsBoolean()) {
            if (hosts() >= LEAST_HOSTS && !BEGUN.getAndSet(true)) {
                rehearse();
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }

    private long hosts() {
        try {
            return workers.get().stream()
                    .map(address -> Address.parse(address).host())
                    .distinct()
                    .count();
        } catch (NotLeaderException termHasEnded) {
            return 0;
        }
    }

    private void rehearse() {
        try {
            MadeUpClose.rehearse(folder, busy);
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(CloseRehearsal.class)
                    .warn("The first close will be slow, since its rehearsal failed", e);
        } finally {
            Folders.deleteIfPossible(folder);
        }
    }
}
