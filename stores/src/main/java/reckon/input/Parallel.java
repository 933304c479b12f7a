package reckon.input;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import reckon.plan.ReckonException;

/** Blocking calls side by side. They enter native code, so they get platform threads. */
public final class Parallel {
    private Parallel() {}

    /** The results in the items' order. Of several failures, the first item's is thrown, whichever came first. */
    public static <T, R> List<R> map(List<T> items, int threads, Function<T, R> call) {
        return map(items, threads, Thread.ofPlatform().daemon(), call);
    }

    /** For calls that mostly wait for the network. Waking a platform thread costs as much as a small request does. */
    public static <T, R> List<R> mapRequests(List<T> items, int threads, Function<T, R> call) {
        return map(items, threads, Thread.ofVirtual(), call);
    }

    private static <T, R> List<R> map(List<T> items, int threads, Thread.Builder kind, Function<T, R> call) {
        if (items.size() <= 1) {
            return items.stream().map(call).toList();
        }
        ExecutorService pool = Executors.newFixedThreadPool(
                Math.min(threads, items.size()), kind.name("input-", 0).factory());
        List<Future<R>> futures = new ArrayList<>();
        try {
            for (T item : items) {
                Callable<R> task = () -> call.apply(item);
                futures.add(pool.submit(task));
            }
            return futures.stream().map(Parallel::await).toList();
        } finally {
            futures.forEach(future -> future.cancel(false));
            pool.close();
        }
    }

    /** For many short calls: each thread gets one slice, of at least so many items. */
    public static <T> void inSlices(List<T> items, int threads, int least, Consumer<List<T>> call) {
        int size = Math.max(least, Math.ceilDiv(items.size(), threads));
        var _ = map(items.stream().gather(Gatherers.windowFixed(size)).toList(), threads, slice -> {
            call.accept(slice);
            return slice;
        });
    }

    /** Starts one call, on a thread of its own. */
    public static <R> CompletableFuture<R> start(String name, Supplier<R> call) {
        return CompletableFuture.supplyAsync(
                call, Thread.ofPlatform().name(name).daemon()::start);
    }

    /** The result, or the call's own failure. */
    public static <R> R await(Future<R> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    public static ReckonException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new ReckonException(ReckonException.Kind.TRANSIENT, "Interrupted while reading the input.", cause);
    }
}
