package reckon.raft;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.plan.ReckonException;
import reckon.raft.PeerLinks.Answer;
import reckon.raft.PeerLinks.Leave;
import reckon.raft.PeerLinks.Question;
import reckon.raft.PeerLinks.Wish;
import reckon.raft.Standing.Phase;

/** One coordinator's member of the ledger. Any thread may call, and only starting and closing block. */
public final class ReplicatedLedger implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedLedger.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
    private static final Duration SETTLING = Joining.BETWEEN_ROLL_CALLS.multipliedBy(3);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);
    private static final Standing DISK_HANGS = new Standing(
            Phase.WAITING, "Its disk has stored nothing for over " + RaftNode.LONGEST_WRITE.toSeconds() + " s");

    private final LedgerConfig config;
    private final MutualTls tls;
    private final PeerLinks links;
    private final Submissions submissions = new Submissions();
    private final Leadership leadership;
    private final Set<Member> invited = ConcurrentHashMap.newKeySet();
    private final Set<Member> known = ConcurrentHashMap.newKeySet();
    private final Absentees absentees;
    private final Rescue rescue;
    private final CountDownLatch closing = new CountDownLatch(1);
    private final Thread keeper =
            Thread.ofPlatform().name("ledger-keeper").daemon().unstarted(this::keep);
    private volatile @Nullable RaftNode node;
    private volatile @Nullable RaftNode dismissed;
    private volatile List<Member> firstMembers;
    private volatile long bornNanos = System.nanoTime();
    private volatile Standing standing = new Standing(Phase.WAITING, "Starting");
    private CompletableFuture<Void> lastSwap = CompletableFuture.completedFuture(null);

    private ReplicatedLedger(LedgerConfig config, LedgerListener listener, WitnessStore store, Duration grace)
            throws IOException {
        this.config = config;
        this.firstMembers = config.members();
        this.absentees = new Absentees(config.id());
        known.addAll(config.members());
        this.tls = new MutualTls(config.tls());
        this.links = new PeerLinks(tls.forClient());
        this.leadership = new Leadership(listener, submissions, store, () -> node);
        this.rescue = new Rescue(store, Securing::callAside, grace);
    }

    /** Marks a folder as one of a new cluster's. A member that has lost its folder needs only {@link #start}. */
    public static void init(LedgerConfig config) {
        try {
            new MemberFolder(config).found();
        } catch (IOException e) {
            throw cannotStart(config, e);
        }
    }

    /** Whether this is the first start after {@link #init}. */
    public static boolean isNew(LedgerConfig config) {
        try {
            return new MemberFolder(config).isNew();
        } catch (IOException e) {
            throw cannotStart(config, e);
        }
    }

    /** Returns once it listens. {@link #standing} tells when it takes part. */
    public static ReplicatedLedger start(LedgerConfig config, WitnessStore store, LedgerListener listener) {
        return start(config, store, Rescue.GRACE, listener);
    }

    static ReplicatedLedger start(LedgerConfig config, WitnessStore store, Duration grace, LedgerListener listener) {
        try {
            ReplicatedLedger ledger = new ReplicatedLedger(config, listener, store, grace);
            ledger.node = ledger.newNode();
            ledger.keeper.start();
            return ledger;
        } catch (IOException | IllegalArgumentException e) {
            throw cannotStart(config, e);
        }
    }

    /** Only the leader can submit. The future never fails. The timeout leaves out the time taken to judge and encode. */
    public CompletableFuture<Outcome> submit(Command command, Duration timeout) {
        return leadership.isAnnounced()
                ? submissions.submit(node(), command, timeout)
                : Submissions.notSubmitted(Submissions.NOT_LEADER);
    }

    /**
     * Is applied once all that this leader has applied so far is {@linkplain Safekeeping safe}. Until then it can be lost
     * without an operator's word, so no client may be told of it, and the warehouse must not act on it. The future never fails.
     */
    public CompletableFuture<Outcome> secure(Duration timeout) {
        return leadership
                .securing()
                .map(term -> term.secure(timeout))
                .orElseGet(() -> Submissions.notSubmitted(Submissions.NOT_LEADER));
    }

    /**
     * Reads this member's copy, which may be stale even on the leader: submit a {@link Command.NoOp} first if that
     * matters. No entry is applied meanwhile, so the reader must be quick and must not keep the view.
     */
    public <T> T read(Function<LedgerView, T> reader) {
        return node().machine().read(reader);
    }

    public Standing standing() {
        return standing;
    }

    /** The leader that this member last heard from. */
    public Optional<String> leaderId() {
        return node().leaderId();
    }

    /** The term in which this member believes that it leads, or 0. */
    public long leadingTerm() {
        return node().leadingTerm();
    }

    /** Whether its folder is one that {@link #init} made, so that a ledger without history is new, and not lost. */
    public boolean isFounder() {
        return node().isFounder();
    }

    public List<Member> members() {
        return node().members();
    }

    /** What the clock of each other member shows, or nothing if that member does not answer in time. */
    public List<CompletableFuture<Optional<Instant>>> askTheTime() {
        Question question = new Question(Wish.TIME, node().report());
        return members().stream()
                .filter(member -> !member.id().equals(config.id()))
                .map(member -> links.ask(member, question)
                        .thenApply(answer -> answer.map(Answer::clockMillis).map(Instant::ofEpochMilli)))
                .toList();
    }

    /** Asks a follower to take over. On the leader only. */
    public CompletableFuture<Void> handOver() {
        return explained("hand the leadership over", node().handOver());
    }

    /** Swaps a member for a running one with a new id, a new address and an empty folder. On the leader only. */
    public CompletableFuture<Void> replace(String oldId, Member fresh) {
        return CompletableFuture.supplyAsync(() -> membersAfter(oldId, fresh), Thread::startVirtualThread)
                .thenCompose(_ -> members().contains(fresh)
                        ? CompletableFuture.<Void>completedFuture(null)
                        : Newcomer.awaitAnswer(links, fresh, node().report()))
                .thenCompose(_ -> swapInTurn(oldId, fresh));
    }

    /** One at a time, and from the members as they are then, so that none undoes another. */
    private synchronized CompletableFuture<Void> swapInTurn(String oldId, Member fresh) {
        lastSwap =
                lastSwap.exceptionally(_ -> null).thenComposeAsync(_ -> swap(oldId, fresh), Thread::startVirtualThread);
        return lastSwap;
    }

    private List<Member> membersAfter(String oldId, Member fresh) {
        List<Member> next = new ArrayList<>(members());
        if (!next.contains(fresh) || next.stream().anyMatch(one -> one.id().equals(oldId))) {
            // The old member could come back at its address, and its acknowledgements would count as the new one's.
            if (next.stream()
                    .anyMatch(
                            one -> one.id().equals(fresh.id()) || one.address().equals(fresh.address()))) {
                throw mistake("A replacement needs a new id and a new address. A coordinator that has only lost its"
                        + " folder can simply be started again.");
            }
            Optional<Member> former = node().gate().mistakenFor(fresh);
            if (former.isPresent()) {
                throw mistake("'%s' was a member at %s. Give the new coordinator an id that was never used."
                        .formatted(fresh.id(), former.get().address()));
            }
            if (!next.removeIf(one -> one.id().equals(oldId))) {
                throw mistake("There is no coordinator '" + oldId + "'");
            }
            next.add(fresh);
        }
        return next;
    }

    private CompletableFuture<Void> swap(String oldId, Member fresh) {
        List<Member> next = membersAfter(oldId, fresh);
        invited.add(fresh);
        return explained(
                        "replace coordinator '" + oldId + "'",
                        leadership
                                .securing()
                                .map(term -> term.replace(() -> node().setMembers(next)))
                                .orElseGet(() -> refused(Submissions.NOT_LEADER)))
                .whenComplete((_, _) -> invited.remove(fresh));
    }

    /**
     * Lets the running members go on from the highest log among them, if they are a majority and cannot otherwise.
     * Entries that only missing disks hold are lost, so the leader must then catch up from the warehouse.
     */
    public CompletableFuture<Void> recover() {
        return CompletableFuture.supplyAsync(this::settledReport, Thread::startVirtualThread)
                .thenCompose(this::recover);
    }

    /** A member that has just started may not yet have heard from one that its options do not name, and then starts again. */
    private Report settledReport() {
        long giveUp = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
        while (!(node().isAlive() && System.nanoTime() - bornNanos > SETTLING.toNanos())) {
            if (System.nanoTime() - giveUp > 0) {
                throw new ReckonException(ReckonException.Kind.TRANSIENT, standing.detail());
            }
            LockSupport.parkNanos(TICK.toNanos());
        }
        return node().report();
    }

    private CompletableFuture<Void> recover(Report own) {
        known.addAll(own.members());
        return Joining.askAll(links, List.copyOf(known), new Question(Wish.REPORT, own))
                .thenCompose(answers -> {
                    List<Report> reports = Joining.reportsOf(own, answers);
                    List<Member> members = RestartRule.membersOf(reports);
                    List<Report> running = reports.stream()
                            .filter(one -> members.contains(one.member()))
                            .toList();
                    int majority = members.size() / 2 + 1;
                    if (!members.contains(own.member())) {
                        return refused(RestartRule.notAMember(own.member()));
                    }
                    if (Rescue.isLed(RestartRule.highestOf(reports), running)) {
                        return CompletableFuture.completedFuture(null);
                    }
                    if (running.size() < majority) {
                        return refused(
                                "Recovery needs %d running coordinators. Start them, with empty folders where their disks are gone. If their addresses are gone too, init and start a whole new set on the same warehouse, and recover that."
                                        .formatted(majority));
                    }
                    absentees.add(members.stream()
                            .filter(member -> running.stream()
                                    .noneMatch(one -> one.member().equals(member)))
                            .map(Member::id)
                            .toList());
                    leadership.force(own);
                    return Joining.askAll(
                                    links,
                                    running.stream().map(Report::member).toList(),
                                    new Question(Wish.FORCE, node().report()))
                            .thenRun(() -> LOG.warn("Recovering the ledger from {} coordinators", running.size()));
                });
    }

    private CompletableFuture<Answer> answer(Question question) {
        if (question.wish() == Wish.TIME) {
            return CompletableFuture.completedFuture(new Answer(node().report(), Leave.NONE));
        }
        known.add(question.from().member());
        absentees.saw(question.from());
        RaftNode current = node;
        if (current == null || !current.hasReplayed()) {
            return CompletableFuture.failedFuture(new IllegalStateException("starting"));
        }
        if (question.wish() == Wish.FORCE) {
            absentees.add(question.from().absentees());
            leadership.force(current.report());
        } else if (current.gate().isOpen() && question.from().absentees().contains(config.id())) {
            dismissed = current;
        }
        if (question.wish() != Wish.JOIN || !leadership.isAnnounced()) {
            return CompletableFuture.completedFuture(new Answer(current.report(), Leave.NONE));
        }
        Member asker = question.from().member();
        return submit(new Command.NoOp(), PeerLinks.TIMEOUT.dividedBy(2)).thenApply(outcome -> {
            Leave leave = Leave.NONE;
            if (outcome instanceof Outcome.Applied) {
                current.gate().forgetProgressBeyond(asker.id(), question.from().lastIndex());
                leave = current.members().contains(asker) || invited.contains(asker)
                        ? Leave.GRANTED
                        : Leave.NOT_A_MEMBER;
            }
            if (leave == Leave.GRANTED) {
                Thread.startVirtualThread(current::renewSnapshotIfDamaged);
            }
            return new Answer(current.report(), leave);
        });
    }

    /** A server that stops by itself, as on a full disk, is started again, and passes the gate like any other. */
    private void keep() {
        try {
            while (live(node())) {
                restart();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns false once the ledger is closed. */
    private boolean live(RaftNode current) throws InterruptedException {
        bornNanos = System.nanoTime();
        Joining joining = new Joining(current, links, known, rescue);
        boolean isClaimed = false;
        try {
            while (current.isAlive() && !joining.hasEnded() && !mustStartAgain(current)) {
                Standing next =
                        leadership.obstacle().orElseGet(() -> links.explain(joining.step(leadership.isForced())));
                stand(current.giveWayIfDiskHangs() && current.gate().isOpen() ? DISK_HANGS : next);
                leadership.check(current);
                if (!isClaimed && current.machine().read(LedgerView::appliedIndex) >= 0) {
                    MemberFolder folder = new MemberFolder(config);
                    folder.claim(folder.open());
                    isClaimed = true;
                }
                if (standing.phase() == Phase.VOTING) {
                    current.adaptElectionTimeout();
                }
                if (isClosedWithin(standing.phase() == Phase.BLOCKED ? TICK.multipliedBy(10) : TICK)) {
                    end(current);
                    return false;
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("The ledger's server failed", e);
        }
        boolean hasFailed = !joining.hasEnded() && !current.equals(dismissed);
        String cause = current.machine().failure().map(Throwable::toString).orElse("see the log");
        stand(
                hasFailed
                        ? new Standing(Phase.STOPPED, "The ledger's server stopped: " + cause)
                        : new Standing(
                                Phase.WAITING,
                                joining.supersededBy().isPresent() || !joining.hasEnded()
                                        ? "Starting again, since the others went on without it"
                                        : "Starting again, to go on with the others"));
        leadership.roleChanged();
        boolean hasLog = joining.supersededBy().isPresent() && current.report().lastIndex() >= 0;
        end(current);
        leadership.roleChanged();
        joining.supersededBy()
                .map(Report::members)
                .filter(members -> members.contains(config.self()))
                .ifPresent(members -> firstMembers = members);
        if (hasLog) {
            setLogAside();
        }
        joining.nextEra().ifPresent(this::enter);
        return !isClosedWithin(hasFailed ? RESTART_DELAY : Duration.ZERO);
    }

    /** Also if its options, or a former member, have given the library another address for a member than the log has. */
    private boolean mustStartAgain(RaftNode current) {
        List<Member> members = current.members();
        List<Member> wrong = members.stream()
                .flatMap(member -> current.gate().mistakenFor(member).stream())
                .toList();
        if (!wrong.isEmpty()
                && members.contains(config.self())
                && !members.equals(firstMembers)
                && current.report().formerMembers().isEmpty()) {
            LOG.warn(
                    "The ledger does not have {}, so this coordinator goes by the ledger's members. Check its --members.",
                    wrong.getFirst().describe());
            firstMembers = members;
            dismissed = current;
        }
        return current.equals(dismissed);
    }

    private static void end(RaftNode current) {
        try {
            current.close();
        } catch (IOException | RuntimeException e) {
            LOG.warn("The ledger's server did not close in order", e);
        }
    }

    private void setLogAside() {
        try {
            LOG.warn(
                    "The others have another ledger. This one's log is now in {}",
                    new MemberFolder(config).setLogAside());
        } catch (IOException e) {
            LOG.error("Cannot set the superseded log aside", e);
        }
    }

    private void enter(int era) {
        try {
            new MemberFolder(config).enter(RaftNode.GROUP.getUuid(), era);
            LOG.warn(
                    "Coordinator {} enters era {} of the ledger, which a majority has begun without the others",
                    config.id(),
                    era);
        } catch (IOException e) {
            LOG.error("Cannot enter the ledger's next era", e);
        }
    }

    private void restart() throws InterruptedException {
        do {
            try {
                node = newNode();
                return;
            } catch (IOException | RuntimeException e) {
                stand(new Standing(Phase.STOPPED, cannotStart(config, e).getMessage()));
            }
        } while (!isClosedWithin(RESTART_DELAY));
    }

    private RaftNode newNode() throws IOException {
        return new RaftNode(
                new LedgerConfig(config.id(), config.directory(), firstMembers, config.tls()),
                absentees,
                rescue.entered(),
                tls,
                leadership,
                links.service(this::answer));
    }

    private void stand(Standing next) {
        if (!next.equals(standing) && (next.phase() == Phase.BLOCKED || next.phase() == Phase.STOPPED)) {
            LOG.warn("Coordinator {}: {}", config.id(), next.detail());
        }
        standing = next;
    }

    private boolean isClosedWithin(Duration time) throws InterruptedException {
        return closing.await(time.toMillis(), TimeUnit.MILLISECONDS);
    }

    RaftNode node() {
        return Objects.requireNonNull(node);
    }

    private static CompletableFuture<Void> refused(String message) {
        return CompletableFuture.failedFuture(mistake(message));
    }

    private static ReckonException mistake(String message) {
        return new ReckonException(ReckonException.Kind.USAGE, message);
    }

    private static CompletableFuture<Void> explained(String what, CompletableFuture<Void> call) {
        return call.exceptionally(failure -> {
            String cause = RaftNode.rootOf(failure).getMessage();
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "Cannot " + what + ": " + cause, failure);
        });
    }

    private static ReckonException cannotStart(LedgerConfig config, Exception cause) {
        return new ReckonException(
                ReckonException.Kind.TRANSIENT,
                "Cannot start coordinator %s in %s: %s"
                        .formatted(config.self().describe(), config.directory(), RaftNode.rootOf(cause)),
                cause);
    }

    @Override
    public void close() {
        closing.countDown();
        links.close();
        try {
            var _ = keeper.join(CLOSE_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        standing = new Standing(Phase.STOPPED, "Closed");
        leadership.close();
        submissions.close();
    }
}
