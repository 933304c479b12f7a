package reckon.raft;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.plan.ReckonException;

/** Gives one term's {@link Safekeeping} its clock, its threads and the library's facts. Any thread may call. */
final class Securing implements Safekeeping.Leader {
    private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(1);

    private final RaftNode node;
    private final long term;
    private final Submissions submissions;
    private final Safekeeping safekeeping;
    private final AtomicBoolean isWatching = new AtomicBoolean();

    Securing(RaftNode node, long term, Submissions submissions, WitnessStore store) {
        this.node = node;
        this.term = term;
        this.submissions = submissions;
        safekeeping = new Safekeeping(this, store, Securing::callAside);
    }

    /** A mount that hangs would hold a virtual thread's carrier. */
    static void callAside(Runnable call) {
        Thread.ofPlatform().name("witness").daemon().start(call);
    }

    /** The future never fails. */
    CompletableFuture<Outcome> secure(Duration timeout) {
        return watched(safekeeping::secure, timeout)
                .handleAsync(
                        (_, failure) -> failure == null
                                ? new Outcome.Applied(new Reply.Done())
                                : new Outcome.Unknown(describe(failure)),
                        Thread::startVirtualThread);
    }

    CompletableFuture<Void> replace(Supplier<CompletableFuture<Void>> swap) {
        return watched(safekeeping::beginReplacement, CONFIRM_TIMEOUT)
                .exceptionally(failure -> {
                    throw new ReckonException(ReckonException.Kind.TRANSIENT, describe(failure));
                })
                .thenComposeAsync(_ -> swap.get(), Thread::startVirtualThread)
                .whenCompleteAsync((_, _) -> safekeeping.endReplacement(), Thread::startVirtualThread);
    }

    private static String describe(Throwable failure) {
        Throwable cause = RaftNode.rootOf(failure);
        return "while a coordinator is away, that is final only once the warehouse has recorded it: "
                + (cause instanceof TimeoutException ? "the warehouse does not answer" : cause.getMessage());
    }

    /** The library does not tell of a follower's acknowledgement, so a thread looks for it. */
    private CompletableFuture<Void> watched(Supplier<CompletableFuture<Void>> wish, Duration timeout) {
        CompletableFuture<Void> done;
        try {
            done = wish.get().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ReckonException deposed) {
            return CompletableFuture.failedFuture(deposed);
        }
        if (!done.isDone() && !isWatching.getAndSet(true)) {
            Thread.startVirtualThread(() -> {
                do {
                    LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
                    isWatching.set(false);
                } while (look() && !isWatching.getAndSet(true));
            });
        }
        return done;
    }

    /** To be called at every tick too. Returns as {@link Safekeeping#look}. */
    boolean look() {
        try {
            return safekeeping.look();
        } catch (ReckonException deposed) {
            safekeeping.close(deposed);
            return false;
        }
    }

    @Override
    public Safekeeping.Facts facts() {
        Safekeeping.Facts facts = node.facts();
        if (facts.term() != term || node.leadingTerm() != term) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "term " + term + " has ended");
        }
        return facts;
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return submissions.submit(node, new Command.NoOp(), CONFIRM_TIMEOUT).thenAccept(outcome -> {
            if (!(outcome instanceof Outcome.Applied) || node.leadingTerm() != term) {
                throw new ReckonException(ReckonException.Kind.TRANSIENT, "no majority has answered");
            }
        });
    }

    @Override
    public long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
