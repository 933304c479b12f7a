package reckon.raft;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.ledger.Command;
import reckon.ledger.FormerLog;
import reckon.ledger.Proposal;
import reckon.ledger.Replica;
import reckon.ledger.Reply;
import reckon.ledger.Witness;
import reckon.plan.ReckonException;

/** The leader's commands until they are applied. They are judged in order, each on what the one before has left. */
final class Submissions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Submissions.class);
    private static final int MAX_PENDING = 1024;
    private static final long LOOK_AT_ROLE_MILLIS = 50;
    /** For its turn, so that even the shortest timeout lets a command be judged by an idle leader. */
    private static final long LEAST_WAIT_MILLIS = 1_000;

    static final String NOT_LEADER = "This coordinator is not the leader";

    private static final class Pending {
        final long number = ThreadLocalRandom.current().nextLong();
        final long submittedNanos = System.nanoTime();
        final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        /** By the thread that judges it, or by its timeout. */
        final AtomicBoolean taken = new AtomicBoolean();

        volatile @Nullable Reply reply;
    }

    private final Map<Long, Pending> pending = new ConcurrentHashMap<>();
    private final ExecutorService judge = thread("ledger-submit");
    /** Callers' continuations run here, and never on a thread of the library. */
    private final ExecutorService replies = thread("ledger-replies");

    static ExecutorService thread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    static void executeUnlessClosed(ExecutorService executor, Runnable task) {
        try {
            executor.execute(task);
        } catch (RejectedExecutionException closed) {
            // Whoever still waits has a deadline.
        }
    }

    CompletableFuture<Outcome> submit(RaftNode node, Command command, Duration timeout) {
        return submit(node, timeout, term -> {
            Proposal proposal = command instanceof Command.NoOp
                    ? Proposal.nothing(term)
                    : node.machine().draft().decide(term, command);
            if (proposal.parts() > Replica.MAX_PARTS) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "The run's plan or list of files takes %d MiB in the ledger, and the limit is %d"
                                .formatted(proposal.parts(), Replica.MAX_PARTS));
            }
            return proposal;
        });
    }

    CompletableFuture<Outcome> submitBaseline(RaftNode node, FormerLog log, Witness witness, Duration timeout) {
        return submit(node, timeout, term -> log.baseline(term, witness));
    }

    private CompletableFuture<Outcome> submit(RaftNode node, Duration timeout, LongFunction<Proposal> decide) {
        long term = node.leadingTerm();
        if (term == 0 || judge.isShutdown()) {
            return notSubmitted(NOT_LEADER);
        }
        if (pending.size() >= MAX_PENDING) {
            return notSubmitted(MAX_PENDING + " commands are already waiting for the ledger");
        }
        Pending own = new Pending();
        pending.put(own.number, own);
        CompletableFuture<Void> turn = new CompletableFuture<>();
        executeUnlessClosed(judge, () -> {
            turn.complete(null);
            if (!own.taken.getAndSet(true)) {
                propose(node, term, own, timeout, decide);
            }
        });
        var _ = turn.orTimeout(Math.max(timeout.toMillis(), LEAST_WAIT_MILLIS), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> {
                    if (!own.taken.getAndSet(true)) {
                        settle(own, new Outcome.NotSubmitted(noMajority(timeout)));
                    }
                    return null;
                });
        return own.outcome.whenComplete((_, _) -> pending.remove(own.number));
    }

    static CompletableFuture<Outcome> notSubmitted(String reason) {
        return CompletableFuture.completedFuture(new Outcome.NotSubmitted(reason));
    }

    private void propose(RaftNode node, long term, Pending own, Duration timeout, LongFunction<Proposal> decide) {
        if (node.leadingTerm() != term) {
            settle(own, new Outcome.NotSubmitted(NOT_LEADER));
            return;
        }
        // Judging does not count against the timeout, or a command that is too large would only ever time out.
        long leftNanos = timeout.toNanos() - (System.nanoTime() - own.submittedNanos);
        Proposal proposal;
        try {
            proposal = decide.apply(term);
        } catch (RuntimeException | VirtualMachineError e) {
            settle(own, new Outcome.Rejected(reasonOf(e)));
            return;
        }
        own.reply = proposal.reply();
        own.outcome.completeOnTimeout(new Outcome.Unknown(noMajority(timeout)), leftNanos, TimeUnit.NANOSECONDS);
        // Even "not the leader" is no refusal: the library also says it of entries that it has already sent out.
        CompletableFuture<Void> appended = CompletableFuture.allOf(proposal.entries(own.number).stream()
                .map(entry -> node.append(entry).exceptionally(failure -> {
                    settle(own, new Outcome.Unknown(RaftNode.rootOf(failure).toString()));
                    return null;
                }))
                .toArray(CompletableFuture<?>[]::new));
        while (proposal.hasChanges() && !appended.isDone() && node.leadingTerm() == term && !judge.isShutdown()) {
            appended.copy()
                    .completeOnTimeout(null, LOOK_AT_ROLE_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private static String reasonOf(Throwable failure) {
        if (failure instanceof ReckonException known) {
            return known.getMessage();
        }
        LOG.error("A command cannot be stored", failure);
        return "The ledger cannot store this: " + failure;
    }

    private static String noMajority(Duration timeout) {
        return "No majority answered within " + timeout.toMillis() + " ms";
    }

    void applied(Replica.Applied applied) {
        Pending own = pending.get(applied.submission());
        Reply reply = own == null ? null : own.reply;
        if (own != null && reply != null) {
            settle(
                    own,
                    applied.counts()
                            ? new Outcome.Applied(reply)
                            : new Outcome.NotSubmitted("The ledger changed before the command reached it"));
        }
    }

    private void settle(Pending own, Outcome outcome) {
        executeUnlessClosed(replies, () -> own.outcome.complete(outcome));
    }

    @Override
    public void close() {
        judge.shutdown();
        replies.shutdown();
        pending.values().forEach(own -> own.outcome.complete(new Outcome.Unknown("The coordinator is stopping")));
    }
}
