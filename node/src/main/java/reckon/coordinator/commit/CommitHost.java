package reckon.coordinator.commit;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.commit.Committer;
import reckon.commit.Effects;
import reckon.commit.Later;
import reckon.commit.NoMajority;
import reckon.commit.Now;
import reckon.commit.Request;
import reckon.commit.Status;
import reckon.coordinator.custody.Founding;
import reckon.coordinator.custody.MissingRuns;
import reckon.coordinator.member.Absence;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
import reckon.input.Parallel;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.plan.ReckonException;
import reckon.raft.Outcome;
import reckon.warehouse.Warehouse;

/**
 * Gives one term's {@link Committer} its thread and clock, and each of its requests a thread on which to block. Until
 * {@link #start} it does only what it is asked to. Safe for any thread.
 */
public final class CommitHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitHost.class);
    private static final Duration BETWEEN_OFFERS = Duration.ofSeconds(30);
    private static final Executor CALLS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("warehouse-", 0).daemon().factory());

    private final ScheduledExecutorService thread = Threads.single("commit");
    private final Map<Thread, CompletableFuture<?>> awaited = new ConcurrentHashMap<>();
    private final AtomicBoolean ledgerChanged = new AtomicBoolean();
    private final MissingRuns missingRuns = new MissingRuns();
    private final WarehouseCalls calls;
    private final Path scratch;
    private final Runnable askForSecondOpinion;
    private final Majority majority;
    private final Committer committer;
    private volatile Status status = Status.UNKNOWN;

    public CommitHost(
            Majority majority,
            Warehouse warehouse,
            String warehouseAddress,
            Path scratch,
            Runnable askForSecondOpinion,
            long term) {
        this.majority = majority;
        this.scratch = scratch;
        this.askForSecondOpinion = askForSecondOpinion;
        calls = new WarehouseCalls(warehouse, warehouseAddress, missingRuns);
        committer = new Committer(term, warehouseAddress, majority.hasJustHandedOver(), now(), new HostEffects());
    }

    void start() {
        var _ = thread.scheduleWithFixedDelay(
                guarded(Committer::tick), 0, Committer.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    void onLedgerChange() {
        if (ledgerChanged.compareAndSet(false, true)) {
            post((machine, now) -> {
                ledgerChanged.set(false);
                machine.ledgerChanged(now);
            });
        }
    }

    public Status status() {
        return status;
    }

    public MissingRuns missingRuns() {
        return missingRuns;
    }

    void post(BiConsumer<Committer, Now> input) {
        thread.execute(guarded(input));
    }

    /** Blocks, but not past the end of this term, so that a client of a hanging warehouse is sent to the next leader. */
    public <T> T await(Duration limit, BiFunction<Committer, Now, Later<T>> steps) {
        CompletableFuture<T> result = new CompletableFuture<>();
        awaited.put(Thread.currentThread(), result);
        try {
            if (isClosed()) {
                throw majority.notLeader();
            }
            // After the step, so that the status shows what the result tells.
            post((machine, now) -> steps.apply(machine, now)
                    .whenDone(
                            value -> thread.execute(() -> result.complete(value)),
                            failure -> thread.execute(() -> result.completeExceptionally(failure))));
            return Parallel.await(
                    result.orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS).exceptionally(failure -> {
                        throw forClients(failure);
                    }));
        } finally {
            awaited.remove(Thread.currentThread());
        }
    }

    private RuntimeException forClients(Throwable failure) {
        return switch (failure) {
            case TimeoutException _ ->
                new ReckonException(ReckonException.Kind.UNREACHABLE, Status.NO_ANSWER, new Absence());
            case NoMajority lost -> new NotLeaderException(String.valueOf(lost.getMessage()), majority.otherLeader());
            case RuntimeException known -> known;
            default -> new IllegalStateException(failure);
        };
    }

    boolean isClosed() {
        return thread.isShutdown();
    }

    @Override
    public void close() {
        thread.shutdown();
        awaited.values().forEach(result -> result.completeExceptionally(majority.notLeader()));
    }

    private Runnable guarded(BiConsumer<Committer, Now> input) {
        return () -> {
            try {
                input.accept(committer, now());
            } catch (RuntimeException | Error e) {
                // It may have lost track of a request. The next term starts from what is stored.
                LOG.error("The commit's state machine failed", e);
                majority.handOverAtMostEvery(BETWEEN_OFFERS);
            }
        };
    }

    private static Now now() {
        return new Now(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), System.currentTimeMillis());
    }

    private final class HostEffects implements Effects {
        @Override
        public <T> T read(Function<LedgerView, T> query) {
            return majority.read(query);
        }

        @Override
        public long leadingTerm() {
            return majority.ledger().leadingTerm();
        }

        @Override
        public boolean isFounder() {
            return majority.isFounder() && Founding.hasPlace(calls.address(), scratch);
        }

        @Override
        public void submit(Command command, Later<Outcome> answer) {
            var _ = majority.submit(command)
                    .thenAccept(outcome -> post((machine, now) -> machine.answered(answer, outcome, now)));
        }

        @Override
        public void secure(Later<Outcome> answer) {
            var _ = majority.ledger()
                    .secure(Majority.TIMEOUT)
                    .thenAccept(outcome -> post((machine, now) -> machine.answered(answer, outcome, now)));
        }

        @Override
        public <T> void ask(Request<T> request, Later<T> answer) {
            CALLS.execute(() -> {
                try {
                    T value = calls.perform(request);
                    post((machine, now) -> machine.answered(answer, value, now));
                } catch (RuntimeException | Error e) {
                    RuntimeException failure =
                            e instanceof RuntimeException known ? known : new IllegalStateException(e);
                    post((machine, now) -> machine.failed(answer, failure, now));
                }
            });
        }

        @Override
        public void changed(Status next) {
            status = next;
            majority.changes().signal();
        }

        @Override
        public void foundCurrent(boolean isCurrent) {
            majority.setKnownCurrent(isCurrent);
        }

        @Override
        public void askForSecondOpinion() {
            askForSecondOpinion.run();
        }

        @Override
        public void handOverForItsWarehouse() {
            majority.handOverForItsWarehouse();
        }

        @Override
        public void offerLeadership() {
            majority.handOverAtMostEvery(BETWEEN_OFFERS);
        }

        @Override
        public void note(String text) {
            LOG.info("{}", text);
        }

        @Override
        public void warn(String text, @Nullable RuntimeException cause) {
            LOG.warn(text, cause);
        }
    }
}
