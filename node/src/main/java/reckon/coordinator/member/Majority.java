package reckon.coordinator.member;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.api.NotLeaderException;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.plan.ReckonException;
import reckon.raft.Outcome;
import reckon.raft.ReplicatedLedger;

/** The ledger as the leader uses it, with each failure in the terms of the API. Safe for any thread. */
public final class Majority {
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** For the leadership to pass through five coordinators whose warehouse fails. */
    private static final Duration LONGEST_ROUND = Duration.ofMinutes(2);

    private static final long SHARED_ROUND_MILLIS = 50;

    private final String self;
    private final Changes changes;
    private final ReplicatedLedger ledger;
    private final boolean isFirstOnItsWarehouse;
    private volatile boolean isKnownCurrent;
    private @Nullable CompletableFuture<Outcome> nextSharedRound;
    private long nextOfferNanos = System.nanoTime();
    private volatile long roundEndsNanos = System.nanoTime();

    public Majority(String self, ReplicatedLedger ledger, boolean isFirstOnItsWarehouse, Changes changes) {
        this.changes = changes;
        this.isFirstOnItsWarehouse = isFirstOnItsWarehouse;
        this.self = self;
        this.ledger = ledger;
    }

    public Changes changes() {
        return changes;
    }

    public ReplicatedLedger ledger() {
        return ledger;
    }

    /** Whether a ledger without history is new, and takes the place of none that was lost. */
    public boolean isFounder() {
        return isFirstOnItsWarehouse && ledger.isFounder();
    }

    /** Across terms, so that a trouble which all coordinators share does not keep the leadership spinning. */
    public synchronized void handOverAtMostEvery(Duration pause) {
        if (System.nanoTime() - nextOfferNanos >= 0) {
            nextOfferNanos = System.nanoTime() + pause.toNanos();
            var _ = ledger.handOver();
        }
    }

    public void handOverForItsWarehouse() {
        roundEndsNanos = System.nanoTime() + LONGEST_ROUND.toNanos();
        var _ = ledger.handOver();
    }

    /** At the start of a term this shows that the others have done no better. */
    public boolean hasJustHandedOver() {
        return System.nanoTime() - roundEndsNanos < 0;
    }

    /** Whether this process has found the warehouse's logbook to hold nothing that the ledger has missed. */
    public boolean isKnownCurrent() {
        return isKnownCurrent;
    }

    public void setKnownCurrent(boolean known) {
        isKnownCurrent = known;
    }

    /** What this member has applied, which may be stale. */
    public <T> T read(Function<LedgerView, T> query) {
        return ledger.read(query);
    }

    /** A leader that is cut off does not know it, so a read that matters goes through the log. Blocks. */
    public <T> T readFresh(Function<LedgerView, T> query) {
        apply(new Command.NoOp());
        return read(query);
    }

    /** As {@link #readFresh}, but a little later, and with one entry of the log for all who have asked until then. */
    public <T> T readFreshInCompany(Function<LedgerView, T> query) {
        var _ = replyOf(sharedRound().join());
        return read(query);
    }

    private synchronized CompletableFuture<Outcome> sharedRound() {
        if (nextSharedRound == null) {
            nextSharedRound = CompletableFuture.runAsync(
                            this::closeSharedRound,
                            CompletableFuture.delayedExecutor(
                                    SHARED_ROUND_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread))
                    .thenCompose(_ -> submit(new Command.NoOp()));
        }
        return nextSharedRound;
    }

    private synchronized void closeSharedRound() {
        nextSharedRound = null;
    }

    /** Fails unless this coordinator has led in that term until now. Blocks. */
    public void requireTerm(long term) {
        apply(new Command.NoOp());
        if (ledger.leadingTerm() != term) {
            throw notLeader();
        }
    }

    public CompletableFuture<Outcome> submit(Command command) {
        return ledger.submit(command, TIMEOUT);
    }

    /** Blocks until the command is applied. The reply may be a refusal. */
    public Reply apply(Command command) {
        return replyOf(submit(command).join());
    }

    /** Blocks until nothing that this leader has applied so far can be lost without an operator. */
    public void secure() {
        var _ = replyOf(ledger.secure(TIMEOUT).join());
    }

    /**
     * Gives the work's answer once it rests on nothing that can be lost. If the others have gone on without this member
     * meanwhile, what the work saw may be gone, although the member leads again and all that it has now is safe.
     */
    public <T> T securely(Supplier<T> work) {
        int era = read(LedgerView::era);
        T answer = work.get();
        secure();
        if (read(LedgerView::era) != era) {
            throw notLeader("the other coordinators have gone on without " + self + " meanwhile");
        }
        return answer;
    }

    private Reply replyOf(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Applied applied -> applied.reply();
            case Outcome.NotSubmitted refused -> throw notLeader(refused.reason());
            case Outcome.Rejected refused -> throw new ReckonException(ReckonException.Kind.DATA, refused.reason());
            case Outcome.Unknown unknown -> throw notLeader(unknown.reason());
        };
    }

    /** As {@link #apply}, but a refusal is the user's mistake. */
    public Reply require(Command command) {
        Reply reply = apply(command);
        if (reply instanceof Reply.Refused refused) {
            throw asMistake(refused);
        }
        return reply;
    }

    public static ReckonException asMistake(Reply.Refused refused) {
        return new ReckonException(ReckonException.Kind.USAGE, refused.message());
    }

    public NotLeaderException notLeader() {
        String standing = ledger.standing().detail();
        return notLeader(standing.isEmpty() ? self + " does not lead" : standing);
    }

    /** The address of the leader, if this member knows of one other than itself. */
    public @Nullable String otherLeader() {
        Optional<String> leader = ledger.leaderId().filter(id -> !id.equals(self));
        return ledger.members().stream()
                .filter(member -> leader.equals(Optional.of(member.id())))
                .map(member -> Ports.addressOf(member).toString())
                .findFirst()
                .orElse(null);
    }

    private NotLeaderException notLeader(String reason) {
        return new NotLeaderException(reason, otherLeader());
    }
}
