package reckon.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * Closes the library's server. That waits for the thread which applies entries, and if this thread fails just then, as
 * it does when a full disk has closed the log, it spins for ever. The library has no public way to end it.
 */
final class Closing {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
    private static final Duration LONGEST = Duration.ofSeconds(10);

    private Closing() {}

    static void close(RaftServer server, RaftServer.Division division) throws IOException {
        FutureTask<Boolean> closing = new FutureTask<>(() -> {
            server.close();
            // The server does not wait for a division that has begun to close itself, as it does when its log fails.
            division.close();
            long giveUp = System.nanoTime() + LONGEST.toNanos();
            while (division.getInfo().getLifeCycleState() != LifeCycle.State.CLOSED && System.nanoTime() - giveUp < 0) {
                Thread.sleep(BETWEEN_LOOKS);
            }
            return true;
        });
        Thread.ofPlatform().name("ledger-closing").daemon().start(closing);
        do {
            stopIfFailed(division);
        } while (!endsSoon(closing));
        stopIfFailed(division);
    }

    private static boolean endsSoon(FutureTask<Boolean> closing) throws IOException {
        try {
            return closing.get(BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while the server closed", e);
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        }
    }

    private static void stopIfFailed(RaftServer.Division division) {
        try {
            Object updater = call(call(division, "getState"), "getStateMachineUpdater");
            // A thread that is stopped before the close has looked at it may be the one that closes, and would wait for
            // itself.
            boolean isAwaited = ((AtomicReference<?>) read(updater, "stopIndex")).get() != null
                    || division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSED;
            if (isAwaited && String.valueOf(read(updater, "state")).equals("EXCEPTION")) {
                call(updater, "stop");
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this release of Ratis applies its entries otherwise", e);
        }
    }

    private static Object read(Object target, String name) throws ReflectiveOperationException {
        Field field = target.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(target);
    }

    static Object call(Object target, String name) throws ReflectiveOperationException {
        Method method = target.getClass().getDeclaredMethod(name);
        method.setAccessible(true);
        return method.invoke(target);
    }
}
