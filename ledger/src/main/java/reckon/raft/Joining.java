package reckon.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.ledger.LedgerView;
import reckon.raft.PeerLinks.Answer;
import reckon.raft.PeerLinks.Leave;
import reckon.raft.PeerLinks.Question;
import reckon.raft.PeerLinks.Wish;
import reckon.raft.RestartRule.Decision;
import reckon.raft.Standing.Phase;

/**
 * Takes one life of a member from its start to voting. Its disk may be old, so it may have forgotten entries and terms
 * that others counted on. Once an entry has been committed without it, every majority has another member that knows
 * them all. Where no such entry can be committed, the {@link RestartRule} decides, and failing that
 * the {@link Rescue}.
 */
final class Joining {
    /** Members that are started together come up some seconds apart. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Longer than a leader waits for a newcomer. */
    private static final Duration LONGEST_FILLING = Duration.ofSeconds(25);

    static final Duration BETWEEN_ROLL_CALLS = Duration.ofSeconds(1);

    private static final Standing VOTING = new Standing(Phase.VOTING, "");
    private static final Standing CATCHING_UP = new Standing(Phase.WAITING, "Catching up with the leader");

    private final RaftNode node;
    private final PeerLinks links;
    private final Set<Member> known;
    private final Rescue rescue;
    private final ElectionBrake brake;
    private final long startedNanos = System.nanoTime();
    private long nextRollCallNanos = System.nanoTime();
    private long filledByNanos = System.nanoTime();
    private long catchUpIndex = -1;
    private @Nullable Report better;
    private @Nullable Integer nextEra;
    private boolean standsBack;
    private @Nullable CompletableFuture<List<Answer>> rollCall;

    /** @param known every member that this process has heard of. Others add to it, and so does this. */
    Joining(RaftNode node, PeerLinks links, Set<Member> known, Rescue rescue) {
        this.node = node;
        this.rescue = rescue;
        this.links = links;
        this.known = known;
        brake = node.newElectionBrake();
    }

    /** Present if this member's log is of no use, and it must start again, empty, among that one's members. */
    Optional<Report> supersededBy() {
        return Optional.ofNullable(better);
    }

    /** Present if this member must start again in that era. */
    Optional<Integer> nextEra() {
        return Optional.ofNullable(nextEra);
    }

    /** Whether this member must start again behind its gate, for whatever reason. */
    boolean hasEnded() {
        return better != null || nextEra != null || standsBack;
    }

    /** Blocks for at most one round of questions. */
    Standing step(boolean forced) {
        if (node.gate().isOpen()) {
            brake.set(isFillingAsNewcomer());
            callTheRoll(forced);
            return node.hasApplied(catchUpIndex) ? VOTING : CATCHING_UP;
        }
        if (!node.hasReplayed()) {
            return new Standing(Phase.WAITING, "Reading its log");
        }
        Report own = node.report();
        if (rescue.takeLeave(own)) {
            node.startVoting();
            return CATCHING_UP;
        }
        known.addAll(own.members());
        List<Answer> answers =
                askAll(links, List.copyOf(known), new Question(Wish.JOIN, own)).join();
        // A leader that answers for a majority is superseded by nothing that this member's folder holds.
        boolean isLed = answers.stream().anyMatch(answer -> answer.leave() != Leave.NONE);
        List<Report> reports = node.gate().absentees().learnFrom(reportsOf(isLed ? own.withoutLog() : own, answers));
        for (Answer answer : answers) {
            if (answer.leave() == Leave.GRANTED) {
                return joinUnder(answer.report(), own);
            } else if (answer.leave() == Leave.NOT_A_MEMBER) {
                return blocked(RestartRule.notAMember(own.member()));
            }
        }
        Report highest = RestartRule.highestOf(reports);
        known.addAll(highest.members());
        // The library votes only for those whom it takes for members.
        boolean knowsOtherMembers = (forced || own.lastIndex() < 0)
                && Report.BY_LOG.compare(highest, own) > 0
                && highest.members().contains(own.member())
                && !highest.members().equals(own.members());
        if (knowsOtherMembers || RestartRule.isSuperseded(own, reports)) {
            better = highest;
            return CATCHING_UP;
        }
        if (!forced) {
            nextEra = rescue.eraToEnter(
                            own,
                            reports,
                            node.machine().read(LedgerView::warehouse).orElse(null),
                            nowMillis())
                    .orElse(null);
        }
        return follow(
                nextEra != null ? new Decision.Enter(nextEra) : RestartRule.decide(own.member(), reports, forced));
    }

    private Standing follow(Decision decision) {
        return switch (decision) {
            case Decision.Join _ -> {
                node.startVoting();
                yield VOTING;
            }
            case Decision.GiveWay(Report kept) -> {
                better = kept;
                yield CATCHING_UP;
            }
            case Decision.Enter(int era) -> {
                nextEra = era;
                yield CATCHING_UP;
            }
            case Decision.Wait _ -> new Standing(Phase.WAITING, "Waiting for the others to commit an entry");
            case Decision.Blocked(String reason) -> blocked(reason + rescue.outlook());
        };
    }

    /** What it is sent does not name it a member yet, and the library would close its server if it stood for election. */
    private boolean isFillingAsNewcomer() {
        return System.nanoTime() - filledByNanos < 0
                && !(node.hasApplied(catchUpIndex) && node.members().contains(node.self()));
    }

    /** A member with an empty folder may not know of this one, and an absentee must learn that it is one. */
    private void callTheRoll(boolean forced) {
        if (node.leaderId().isPresent()) {
            rescue.endWaiting();
        } else if (rollCall != null && rollCall.isDone()) {
            Report own = node.report();
            standsBack = rescue.mustStandBack(own, reportsOf(own, rollCall.join()), forced, nowMillis());
            rollCall = null;
        }
        if (System.nanoTime() - nextRollCallNanos >= 0) {
            nextRollCallNanos = System.nanoTime() + BETWEEN_ROLL_CALLS.toNanos();
            Report own = node.report();
            var answered = askAll(links, own.members(), new Question(Wish.REPORT, own));
            if (rollCall == null || rollCall.isDone()) {
                rollCall = answered;
            }
            var _ = answered.thenAccept(
                    answers -> answers.forEach(answer -> node.gate().absentees().saw(answer.report())));
        }
    }

    private Standing joinUnder(Report leader, Report own) {
        rescue.endWaiting();
        Decision decision = RestartRule.under(leader, own);
        if (decision instanceof Decision.Join) {
            catchUpIndex = leader.lastIndex();
            if (!leader.members().contains(own.member())) {
                filledByNanos = System.nanoTime() + LONGEST_FILLING.toNanos();
            }
        }
        var _ = follow(decision);
        return CATCHING_UP;
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private Standing blocked(String reason) {
        return new Standing(
                System.nanoTime() - startedNanos < PATIENCE.toNanos() ? Phase.WAITING : Phase.BLOCKED, reason);
    }

    static List<Report> reportsOf(Report own, List<Answer> answers) {
        return Stream.concat(Stream.of(own), answers.stream().map(Answer::report))
                .toList();
    }

    /** The answers of all the others, or the leader's alone as soon as it has decided. */
    static CompletableFuture<List<Answer>> askAll(PeerLinks links, Collection<Member> members, Question question) {
        CompletableFuture<List<Answer>> result = new CompletableFuture<>();
        List<CompletableFuture<Optional<Answer>>> asked = new ArrayList<>();
        for (Member member : members) {
            if (!member.equals(question.from().member())) {
                asked.add(links.ask(member, question).thenApply(answer -> {
                    answer.filter(it -> it.leave() != Leave.NONE).ifPresent(it -> result.complete(List.of(it)));
                    return answer;
                }));
            }
        }
        var _ = CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> result.complete(
                        asked.stream().flatMap(one -> one.join().stream()).toList()));
        return result;
    }
}
