package reckon.ledger;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import reckon.plan.night.Night;
import reckon.plan.published.Receipt;

/**
 * Judges a commit as releases 0.3.0 and 0.4.0 did, for when nothing else shows its outcome. Today's records drop fields
 * that those rules need, so it reads the nights from the stored bytes. It is frozen.
 */
final class FormerTwins {
    private record Holder(@Nullable FormerNight night) {}

    private record StoredRun(String id, @Nullable Holder profile) {}

    private record StoredBook(List<StoredRun> runs) {}

    private record Snapshot(StoredBook book) {}

    private record StoredReceipt(String runId, @Nullable Holder profile) {}

    private record CatchUp(List<StoredReceipt> receipts) {}

    private final FormerRuns runs;
    private final Map<String, FormerNight> nights = new HashMap<>();

    FormerTwins(FormerRuns runs, byte @Nullable [] snapshot) {
        this.runs = runs;
        if (snapshot != null) {
            unpack(snapshot, Snapshot.class).book.runs.forEach(run -> note(run.id, run.profile));
        }
    }

    void noteCommit(Run run, FormerLog.Entry commit) {
        FormerNight night = unpack(commit.bytes(), Holder.class).night;
        if (night != null) {
            nights.put(run.id(), night.kept());
        }
    }

    void noteLearnt(List<Receipt> learnt, FormerLog.Entry catchUp) {
        List<String> ids = learnt.stream().map(Receipt::runId).toList();
        unpack(catchUp.bytes(), CatchUp.class).receipts.stream()
                .filter(receipt -> ids.contains(receipt.runId))
                .forEach(receipt -> note(receipt.runId, receipt.profile));
    }

    /**
     * Empty if that cannot be told. Release 0.4.0 judged the entries of 0.3.0 anew, and a start of it left no trace, so
     * there both must agree.
     */
    Optional<Boolean> wasRefused(Run run, Set<String> series, FormerLog.Entry commit) {
        FormerNight night = unpack(commit.bytes(), Holder.class).night;
        List<Run> rivals = runs.rivalsOf(run.profile()).toList().reversed();
        if (night == null
                || rivals.stream()
                        .anyMatch(rival -> rival.state().isCommitted()
                                && rival.profile().night() != null
                                && !nights.containsKey(rival.id()))) {
            return Optional.empty();
        }
        boolean refused = hasTwin(run, night, series, rivals, FormerNight::billsAgain);
        return Optional.of(refused)
                .filter(_ ->
                        night.isOfRelease040() || refused == hasTwin(run, night, series, rivals, FormerNight::repeats));
    }

    private boolean hasTwin(
            Run run,
            FormerNight night,
            Set<String> series,
            List<Run> latestFirst,
            BiPredicate<FormerNight, FormerNight> billsAgain) {
        boolean takesUpReplacedRows =
                run.profile().replaces() != null && !night.leavesOut().isEmpty();
        boolean pickedSince = false;
        for (Run rival : latestFirst) {
            Night recorded = rival.profile().night();
            boolean sameDigest = rival.digest().equals(night.formerDigest());
            if (recorded == null && sameDigest && !takesUpReplacedRows) {
                return true;
            }
            if (recorded == null || !rival.state().isCommitted()) {
                continue;
            }
            FormerNight earlier = Objects.requireNonNull(nights.get(rival.id()));
            if (night.leftOut().stream().anyMatch(path -> runs.isLeftOutBy(rival, path))) {
                if (recorded.mayOverlap() && billsAgain.test(night, earlier)) {
                    return false;
                }
            } else if (!Collections.disjoint(series, rival.result().drawn().keySet())
                    || isOfOnePipeline(run, night, rival, earlier)) {
                pickedSince |= night.hasPicked() && earlier.hasPicked();
                if ((!pickedSince || earlier.hasPicked())
                        && (sameDigest || billsAgain.test(night, earlier) || night.isInDoubtAbout(earlier))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isOfOnePipeline(Run run, FormerNight night, Run rival, FormerNight earlier) {
        return !run.drawsNumbers()
                && earlier.leftOut().stream()
                        .anyMatch(path -> path.matchesKey(run.key()) && path.matchesKey(rival.key()))
                && rival.profile().tables().stream()
                        .anyMatch(table -> earlier.selection().equals(night.selection())
                                || run.profile().tables().contains(table));
    }

    private void note(String runId, @Nullable Holder profile) {
        if (profile != null && profile.night != null) {
            nights.put(runId, profile.night);
        }
    }

    private static <T> T unpack(byte[] bytes, Class<T> type) {
        return Replica.FORMAT.unpack(bytes, type, "The ledger of the earlier release");
    }
}
