package reckon.raft;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.WarehouseMark;
import reckon.raft.Era.Pact;

/**
 * Lets a majority go on without an operator where the {@link RestartRule} lacks a member, with the warehouse as the witness.
 *
 * <ol>
 *   <li>Members that have long been without a leader go behind their gates, so that their logs stand still.
 *   <li>The one with the highest log picks the <i>heirs</i>: itself, and just enough others to make a majority.
 *   <li>It compares its log with the {@link Watermark}s, and claims the next {@link Era} by a conditional write.
 *   <li>Each heir enters that era, unless it has left its gate or started again meanwhile, and then joins. An election
 *       needs all of their votes, so the highest log wins. Every other member gives up its log, and is filled afresh.
 * </ol>
 *
 * Entries that were not yet {@linkplain Safekeeping safe} may be lost. It serves one process, and has no thread or clock
 * of its own. One thread calls it, and nothing blocks.
 */
final class Rescue {
    /** Members that are started together come up some seconds apart, and a rescue costs the open runs their tasks. */
    static final Duration GRACE = Duration.ofSeconds(15);

    private static final long RETRY_MILLIS = 2_000;
    /** An heir does not answer while it goes behind its gate, and the others must not begin to wait anew. */
    private static final long LONGEST_GAP_MILLIS = 12_000;

    private static final String CLAIM = "era-";

    private final WitnessStore store;
    private final Executor calls;
    private final long graceMillis;
    private @Nullable Long strandedSinceMillis;
    private long lastStrandedMillis;
    private @Nullable CompletableFuture<Pact> appeal;
    private long nextAppealMillis = Long.MIN_VALUE;
    private String doubt = "";
    private volatile @Nullable Pact entered;
    private boolean mayJoin;

    /** @param calls on which those to the store block */
    Rescue(WitnessStore store, Executor calls, Duration grace) {
        this.store = store;
        this.calls = calls;
        graceMillis = grace.toMillis();
    }

    /** For the member's reports, from which the other heirs learn of it. Any thread may call. */
    @Nullable
    Pact entered() {
        return entered;
    }

    /** Whether a member that has joined, and knows no leader, is to start again behind its gate. */
    boolean mustStandBack(Report own, List<Report> reports, boolean forced, long nowMillis) {
        List<Report> members = membersAmong(own, reports);
        boolean hasOthers =
                members.stream().anyMatch(one -> one.era().number() != own.era().number());
        if (isLed(own, members)) {
            strandedSinceMillis = null;
            return joinedIn(own.era().number(), members) < majorityOf(own);
        }
        return (forced
                        && hasOthers
                        && RestartRule.highestOf(reports).era().number()
                                != own.era().number())
                || hasLasted(
                        !forced && (!heirsAmong(members).isEmpty() || (hasOthers && members.size() >= majorityOf(own))),
                        nowMillis);
    }

    /** The member knows a leader. */
    void endWaiting() {
        strandedSinceMillis = null;
        doubt = "";
    }

    /**
     * The era that a member behind its gate is to enter with its log, by starting again.
     *
     * @param warehouse as its ledger knows it
     */
    Optional<Integer> eraToEnter(Report own, List<Report> reports, @Nullable WarehouseMark warehouse, long nowMillis) {
        Optional<Pact> pact = Stream.concat(
                        outcome(nowMillis).stream(),
                        reports.stream()
                                .flatMap(one -> Stream.ofNullable(one.era().pact())))
                .filter(offer -> offer.lives().contains(own.era().life()))
                .max(Comparator.comparingInt(Pact::era));
        if (pact.isPresent()) {
            entered = pact.get();
            mayJoin = true;
            endWaiting();
            return pact.map(Pact::era);
        }
        List<Report> members = membersAmong(own, reports);
        List<Report> heirs = heirsAmong(members);
        if (hasLasted(!heirs.isEmpty() && !isLed(own, members), nowMillis)
                && heirs.getFirst().equals(own)
                && heirs.stream().noneMatch(Report::joined)
                && warehouse != null
                && appeal == null
                && nowMillis >= nextAppealMillis) {
            appeal = appeal(heirs, members, warehouse);
        }
        return Optional.empty();
    }

    /** True once, at the start that follows {@link #eraToEnter}. */
    boolean takeLeave(Report own) {
        Pact pact = entered;
        boolean hasLeave = mayJoin && pact != null && pact.era() == own.era().number() && !own.lost();
        mayJoin = false;
        return hasLeave;
    }

    /** For the operator, to follow the reason for which the member is blocked. */
    String outlook() {
        if (strandedSinceMillis == null) {
            return "";
        }
        return doubt.isEmpty()
                ? " The running coordinators go on by themselves within a minute, if the warehouse shows that they lack nothing."
                : " The running coordinators do not go on by themselves, since " + doubt + ".";
    }

    private boolean hasLasted(boolean isStranded, long nowMillis) {
        if (nowMillis - lastStrandedMillis > LONGEST_GAP_MILLIS) {
            endWaiting();
        }
        if (!isStranded) {
            return false;
        }
        lastStrandedMillis = nowMillis;
        if (strandedSinceMillis == null) {
            strandedSinceMillis = nowMillis;
        }
        return nowMillis - strandedSinceMillis >= graceMillis;
    }

    private CompletableFuture<Pact> appeal(List<Report> heirs, List<Report> members, WarehouseMark warehouse) {
        return CompletableFuture.supplyAsync(() -> store.names(warehouse.warehouseId()), calls)
                .thenApplyAsync(
                        names -> {
                            Watermark.doubtAbout(heirs.getFirst(), warehouse.epoch(), names)
                                    .ifPresent(Rescue::refuse);
                            int era = 1 + lastEra(names, members);
                            if (era > Era.LAST) {
                                refuse("they have done so " + Era.LAST + " times");
                            }
                            if (!store.create(warehouse.warehouseId(), CLAIM + era)) {
                                refuse("another coordinator has come first");
                            }
                            return new Pact(
                                    era,
                                    heirs.stream()
                                            .map(heir -> heir.era().life())
                                            .toList());
                        },
                        calls);
    }

    private static void refuse(String reason) {
        throw new ReckonException(ReckonException.Kind.DATA, reason);
    }

    private static int lastEra(List<String> names, List<Report> members) {
        return IntStream.concat(
                        names.stream()
                                .filter(name -> name.matches(CLAIM + "[0-9]{1,9}"))
                                .mapToInt(name -> Integer.parseInt(name.substring(CLAIM.length()))),
                        members.stream().mapToInt(one -> one.era().number()))
                .max()
                .orElse(0);
    }

    private Optional<Pact> outcome(long nowMillis) {
        CompletableFuture<Pact> ended = appeal;
        if (ended == null || !ended.isDone()) {
            return Optional.empty();
        }
        appeal = null;
        nextAppealMillis = nowMillis + RETRY_MILLIS;
        if (ended.isCompletedExceptionally()) {
            doubt = String.valueOf(ended.exceptionNow().getMessage());
            return Optional.empty();
        }
        return Optional.of(ended.resultNow());
    }

    /** The one with the highest log first. Empty if too few are fit, or anything about them is in doubt. */
    private static List<Report> heirsAmong(List<Report> members) {
        List<Report> sound = members.stream()
                .filter(one -> !one.lost() && one.lastIndex() >= 0)
                .sorted(Report.BY_LOG
                        .reversed()
                        .thenComparing(one -> one.member().id()))
                .toList();
        if (sound.isEmpty() || !sound.stream().allMatch(one -> isOfOneLedger(one, sound.getFirst()))) {
            return List.of();
        }
        // A log that has missed the highest one's era may have applied entries which that era has dropped.
        int era = Era.of(sound.getFirst().lastTerm());
        List<Report> heirs = sound.stream()
                .filter(one -> Era.of(one.lastTerm()) == era || one.era().number() == era)
                .limit(majorityOf(sound.getFirst()))
                .toList();
        return heirs.size() < majorityOf(sound.getFirst()) ? List.of() : heirs;
    }

    private static boolean isOfOneLedger(Report one, Report highest) {
        return !one.ledgerId().isEmpty()
                && one.ledgerId().equals(highest.ledgerId())
                && one.members().equals(highest.members())
                && one.formerMembers().isEmpty();
    }

    private static List<Report> membersAmong(Report own, List<Report> reports) {
        return reports.stream()
                .filter(one -> own.members().contains(one.member()))
                .toList();
    }

    /** Whether a majority has joined in one era, and so elects a leader. */
    static boolean isLed(Report own, List<Report> members) {
        return members.stream().anyMatch(one -> joinedIn(one.era().number(), members) >= majorityOf(own));
    }

    private static long joinedIn(int era, List<Report> members) {
        return members.stream()
                .filter(one -> one.joined() && one.era().number() == era)
                .count();
    }

    private static int majorityOf(Report one) {
        return one.members().size() / 2 + 1;
    }
}
