package reckon.coordinator;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

public final class Threads {
    private Threads() {}

    /** It drops what it is given after its shutdown, since news for a term can arrive when that has ended. */
    public static ScheduledExecutorService single(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    }
}
