package reckon.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.ledger.Command;
import reckon.ledger.FormerLog;
import reckon.ledger.Proposal;
import reckon.ledger.Replica;
import reckon.ledger.Reply;
import reckon.ledger.Witness;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/**
 * The leader's commands until they are applied. They are judged in order, each on what the one before has left. Those that
 * arrive during one round share the next, as one entry with a verdict for each.
 */
final class Submissions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Submissions.class);
    private static final int MAX_PENDING = 1024;
    private static final int MOST_IN_A_ROUND = 128;
    private static final long LOOK_AT_ROLE_MILLIS = 50;
    /** For its turn, so that even the shortest timeout lets a command be judged by an idle leader. */
    private static final long LEAST_WAIT_MILLIS = 1_000;

    static final String NOT_LEADER = "This coordinator is not the leader";

    private static final class Pending {
        final RaftNode node;
        final long term;
        final Command command;
        /** If present, it is proposed in the place of the command, alone. */
        final @Nullable LongFunction<Proposal> baseline;

        final Duration timeout;
        final long submittedNanos = System.nanoTime();
        final CompletableFuture<Void> turn = new CompletableFuture<>();
        final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        /** By the thread that judges it, or by its timeout. */
        final AtomicBoolean taken = new AtomicBoolean();

        Pending(
                RaftNode node,
                long term,
                Command command,
                @Nullable LongFunction<Proposal> baseline,
                Duration timeout) {
            this.node = node;
            this.term = term;
            this.command = command;
            this.baseline = baseline;
            this.timeout = timeout;
        }

        boolean mayFollow(Pending first) {
            return node.equals(first.node) && term == first.term && baseline == null && first.baseline == null;
        }
    }

    private record Round(List<Pending> members, List<Reply> replies) {}

    private final Set<Pending> pending = ConcurrentHashMap.newKeySet();
    private final Queue<Pending> waiting = new ConcurrentLinkedQueue<>();
    private final Map<Long, Round> rounds = new ConcurrentHashMap<>();
    private final Pacing pacing = new Pacing(System.nanoTime());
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
        return submit(new Pending(node, node.leadingTerm(), command, null, timeout));
    }

    CompletableFuture<Outcome> submitBaseline(RaftNode node, FormerLog log, Witness witness, Duration timeout) {
        return submit(new Pending(
                node, node.leadingTerm(), new Command.NoOp(), term -> log.baseline(term, witness), timeout));
    }

    private CompletableFuture<Outcome> submit(Pending own) {
        if (own.term == 0 || judge.isShutdown()) {
            return notSubmitted(NOT_LEADER);
        }
        if (pending.size() >= MAX_PENDING) {
            return notSubmitted(MAX_PENDING + " commands are already waiting for the ledger");
        }
        pending.add(own);
        waiting.add(own);
        executeUnlessClosed(judge, this::proposeNextRound);
        var _ = own.turn
                .orTimeout(Math.max(own.timeout.toMillis(), LEAST_WAIT_MILLIS), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> {
                    if (!own.taken.getAndSet(true)) {
                        settle(own, new Outcome.NotSubmitted(noMajority(own.timeout)));
                    }
                    return null;
                });
        return own.outcome.whenComplete((_, _) -> pending.remove(own));
    }

    static CompletableFuture<Outcome> notSubmitted(String reason) {
        return CompletableFuture.completedFuture(new Outcome.NotSubmitted(reason));
    }

    private void proposeNextRound() {
        if (!waiting.isEmpty() && waiting.size() < MOST_IN_A_ROUND) {
            LockSupport.parkNanos(pacing.pauseNanos(System.nanoTime()));
        }
        List<Pending> round = new ArrayList<>();
        for (Pending next = waiting.peek();
                next != null && round.size() < MOST_IN_A_ROUND && (round.isEmpty() || next.mayFollow(round.getFirst()));
                next = waiting.peek()) {
            waiting.remove().turn.complete(null);
            if (!next.taken.getAndSet(true)) {
                round.add(next);
            }
        }
        if (!round.isEmpty()) {
            pacing.began(round.size(), System.nanoTime());
            propose(round, System.nanoTime());
        }
    }

    /** @param takenNanos judging does not count against a timeout, or a command that is too large would only ever time out */
    private void propose(List<Pending> round, long takenNanos) {
        Pending first = round.getFirst();
        if (first.node.leadingTerm() != first.term) {
            round.forEach(own -> settle(own, new Outcome.NotSubmitted(NOT_LEADER)));
            return;
        }
        Proposal proposal = null;
        try {
            proposal = decide(round);
        } catch (RuntimeException | VirtualMachineError e) {
            if (round.size() == 1) {
                settle(first, new Outcome.Rejected(reasonOf(e)));
                return;
            }
        }
        if (proposal == null || (round.size() > 1 && proposal.parts() > 1)) {
            // One that is large, or cannot be stored, ends up alone.
            propose(round.subList(0, round.size() / 2), takenNanos);
            propose(round.subList(round.size() / 2, round.size()), takenNanos);
        } else {
            append(round, proposal, takenNanos);
        }
    }

    private static Proposal decide(List<Pending> round) {
        Pending first = round.getFirst();
        if (first.baseline != null) {
            return first.baseline.apply(first.term);
        }
        List<Command> commands = Lists.map(round, own -> own.command);
        Proposal proposal = commands.stream().allMatch(Command.NoOp.class::isInstance)
                ? Proposal.nothing(first.term, commands.size())
                : first.node.machine().draft().decide(first.term, commands);
        if (proposal.parts() > Replica.MAX_PARTS) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "The run's plan or list of files takes %d MiB in the ledger, and the limit is %d"
                            .formatted(proposal.parts(), Replica.MAX_PARTS));
        }
        return proposal;
    }

    private void append(List<Pending> round, Proposal proposal, long takenNanos) {
        RaftNode node = round.getFirst().node;
        long term = round.getFirst().term;
        long number = ThreadLocalRandom.current().nextLong();
        rounds.put(number, new Round(round, proposal.replies()));
        var _ = CompletableFuture.allOf(round.stream()
                        .map(own -> own.outcome.completeOnTimeout(
                                new Outcome.Unknown(noMajority(own.timeout)),
                                own.timeout.toNanos() - (takenNanos - own.submittedNanos),
                                TimeUnit.NANOSECONDS))
                        .toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> rounds.remove(number));
        // Even "not the leader" is no refusal: the library also says it of entries that it has already sent out.
        CompletableFuture<Void> appended = CompletableFuture.allOf(proposal.entries(number).stream()
                .map(entry -> node.append(entry).exceptionally(failure -> {
                    round.forEach(own -> settle(
                            own, new Outcome.Unknown(RaftNode.rootOf(failure).toString())));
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
        Round round = rounds.get(applied.submission());
        if (round != null) {
            IntStream.range(0, round.members.size())
                    .forEach(i -> settle(
                            round.members.get(i),
                            applied.counts()
                                    ? new Outcome.Applied(round.replies.get(i))
                                    : new Outcome.NotSubmitted("The ledger changed before the command reached it")));
        }
    }

    private void settle(Pending own, Outcome outcome) {
        executeUnlessClosed(replies, () -> own.outcome.complete(outcome));
    }

    @Override
    public void close() {
        judge.shutdown();
        replies.shutdown();
        pending.forEach(own -> own.outcome.complete(new Outcome.Unknown("The coordinator is stopping")));
    }
}
