package reckon.input.site;

import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import reckon.input.Parallel;
import reckon.plan.ReckonException;

/** The replies of several machines, in the order of their arrival. One thread asks and takes. */
public final class Replies<T> {
    public record Reply<T>(String machine, CompletableFuture<Optional<T>> call) {
        /** Empty if the machine stayed silent. Its failure is thrown under its name. */
        public Optional<T> answer() {
            try {
                return Parallel.await(call);
            } catch (ReckonException e) {
                throw new ReckonException(e.kind(), "On " + machine + ": " + e.getMessage(), e);
            }
        }
    }

    private final BlockingQueue<Reply<T>> arrived = new LinkedBlockingQueue<>();
    private int outstanding;

    public void expect(String machine, CompletableFuture<Optional<T>> call) {
        outstanding++;
        var _ = call.whenComplete((_, _) -> arrived.add(new Reply<>(machine, call)));
    }

    public int outstanding() {
        return outstanding;
    }

    /** Empty if none is outstanding, or none comes in time. */
    public Optional<Reply<T>> next(long patienceNanos) {
        try {
            Reply<T> reply = outstanding == 0 ? null : arrived.poll(patienceNanos, TimeUnit.NANOSECONDS);
            outstanding -= reply == null ? 0 : 1;
            return Optional.ofNullable(reply);
        } catch (InterruptedException e) {
            throw Parallel.interrupted(e);
        }
    }
}
