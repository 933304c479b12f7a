package reckon.raft;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.FormerLog;
import reckon.ledger.LedgerView;
import reckon.ledger.Replica;

/** Tells the listener what happened, on one thread. A leader is announced only once the ledger is upgraded, has its id and knows its era. */
final class Leadership implements LedgerMachine.Observer, AutoCloseable {
    private static final Duration IDENTIFY_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration UPGRADE_PAUSE = Duration.ofSeconds(1);
    private static final long NOT_FORCED = Long.MAX_VALUE;

    private final LedgerListener listener;
    private final Submissions submissions;
    private final Supplier<@Nullable RaftNode> nodes;
    private final ExecutorService events = Submissions.thread("ledger-events");
    private final WitnessStore store;
    private volatile long announcedTerm;
    private volatile @Nullable Securing securing;
    private volatile boolean identifying;
    private volatile @Nullable String obstacle;
    private volatile String forcedFromId = "";
    private volatile long forcedAtIndex = NOT_FORCED;

    Leadership(
            LedgerListener listener, Submissions submissions, WitnessStore store, Supplier<@Nullable RaftNode> nodes) {
        this.store = store;
        this.listener = listener;
        this.submissions = submissions;
        this.nodes = nodes;
    }

    boolean isAnnounced() {
        return announcedTerm != 0;
    }

    /** Present while a term is announced. */
    Optional<Securing> securing() {
        return Optional.ofNullable(securing);
    }

    /** The ledger then gets a new id, by which a member that missed the recovery learns that its log is void. */
    void force(Report own) {
        forcedFromId = own.ledgerId();
        forcedAtIndex = own.lastIndex();
    }

    boolean isForced() {
        return forcedAtIndex != NOT_FORCED;
    }

    @Override
    public void applied(long index, Replica.Applied applied) {
        if (applied.identifies() && index > forcedAtIndex) {
            forcedAtIndex = NOT_FORCED;
        }
        if (applied.changes()) {
            Submissions.executeUnlessClosed(events, listener::changed);
        }
        submissions.applied(applied);
    }

    @Override
    public void roleChanged() {
        Submissions.executeUnlessClosed(events, this::announce);
    }

    /** The library tells of a step down while it is still making it, so the role is also looked at now and then. */
    void check(RaftNode node) {
        // The new id may have come in a snapshot.
        if (isForced()
                && node.gate().isOpen()
                && !List.of("", forcedFromId).contains(node.machine().read(LedgerView::ledgerId))) {
            forcedAtIndex = NOT_FORCED;
        }
        securing().ifPresent(Securing::look);
        if (node.leadingTerm() != announcedTerm) {
            roleChanged();
        }
    }

    private void announce() {
        RaftNode node = nodes.get();
        long term = node == null ? 0 : node.leadingTerm();
        if (announcedTerm != 0 && announcedTerm != term) {
            announcedTerm = 0;
            securing().ifPresent(Securing::look);
            securing = null;
            listener.leadershipLost();
        }
        if (node == null || term == announcedTerm || identifying) {
            return;
        }
        Optional<FormerLog> former = node.machine().formerLog();
        if (former.isPresent()) {
            upgrade(node, former.get());
        } else if (isForced() || node.machine().read(LedgerView::ledgerId).isEmpty()) {
            submitFirst(
                    node,
                    new Command.Identify(HexFormat.of()
                            .toHexDigits(ThreadLocalRandom.current().nextInt())));
        } else if (node.machine().read(LedgerView::era) < Era.of(term)) {
            submitFirst(node, new Command.BeginEra(Era.of(term)));
        } else {
            securing = new Securing(node, term, submissions, store);
            announcedTerm = term;
            listener.leadershipGained(term);
        }
    }

    private void submitFirst(RaftNode node, Command command) {
        identifying = true;
        var _ = submissions.submit(node, command, IDENTIFY_TIMEOUT).thenRun(() -> {
            identifying = false;
            roleChanged();
        });
    }

    private void upgrade(RaftNode node, FormerLog former) {
        identifying = true;
        var _ = submissions
                .submitBaseline(node, former, listener.witness(), IDENTIFY_TIMEOUT)
                .thenAccept(outcome -> {
                    obstacle = outcome instanceof Outcome.Rejected(String reason) ? reason : null;
                    long pauseMillis = outcome instanceof Outcome.Applied ? 0 : UPGRADE_PAUSE.toMillis();
                    CompletableFuture.delayedExecutor(pauseMillis, TimeUnit.MILLISECONDS)
                            .execute(() -> {
                                identifying = false;
                                roleChanged();
                            });
                });
    }

    /** Why this member leads and cannot upgrade the ledger. */
    Optional<Standing> obstacle() {
        RaftNode node = nodes.get();
        return Optional.ofNullable(obstacle)
                .filter(_ -> node != null && node.leadingTerm() != 0 && !isAnnounced())
                .map(reason -> new Standing(Standing.Phase.BLOCKED, "The ledger cannot be upgraded yet. " + reason));
    }

    @Override
    public void close() {
        roleChanged();
        events.shutdown();
    }
}
