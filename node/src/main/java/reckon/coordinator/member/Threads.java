package reckon.coordinator.member;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

public final class Threads {
    private static final Logger LOG = LoggerFactory.getLogger(Threads.class);
    private static final Duration AFTER_A_FAULT = Duration.ofSeconds(1);

    private Threads() {}

    /** Starts a loop that must last until it returns. Whatever it throws is logged, and it begins again. */
    public static void keepUp(String name, Runnable loop) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            while (true) {
                try {
                    loop.run();
                    return;
                } catch (RuntimeException | Error e) {
                    LOG.error("The thread '{}' has failed, and begins again", name, e);
                    LockSupport.parkNanos(AFTER_A_FAULT.toNanos());
                }
            }
        });
    }

    /** It drops what it is given after its shutdown, since news for a term can arrive when that has ended. */
    public static ScheduledExecutorService single(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    }
}
