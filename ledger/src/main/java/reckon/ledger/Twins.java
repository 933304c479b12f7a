package reckon.ledger;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.RunProfile;
import reckon.plan.night.Night;
import reckon.plan.night.Resemblance;

/**
 * Keeps a key to one request, and a night to one key. A run is compared with its rivals: the runs that have not failed,
 * oldest first, without those that it replaces.
 */
final class Twins {
    private Twins() {}

    /** What the ledger can tell of a repeated key. Whether its files have the same content is for the leader to check. */
    static Optional<Refused> unlessRepeated(Command.Admit admit, Run run) {
        Night night = admit.profile().night();
        Night first = run.profile().night();
        if (night == null || first == null) {
            boolean same = run.digest().equals(admit.digest())
                    || (night != null && run.digest().equals(night.formerDigest()));
            return same ? Optional.empty() : Optional.of(Refused.keyTaken(run.key()));
        }
        if (!night.timeZone().equals(first.timeZone())) {
            return Optional.of(new Refused(
                    Reason.KEY_TAKEN,
                    "Key '%s' already has a run in another time zone, %s.".formatted(run.key(), first.timeZone())));
        }
        return night.request().equals(first.request()) ? Optional.empty() : Optional.of(Refused.keyTaken(run.key()));
    }

    /** Refuses what is sure to be a second bill without running it. Whether a replaced run counts takes the samples. */
    static Optional<Refused> atAdmission(Command.Admit admit, List<Run> rivals, PublishedRuns published) {
        if (!admit.drawsNumbers() || admit.again() || takesUpReplacedRows(admit.profile())) {
            return Optional.empty();
        }
        return rivals.reversed().stream()
                .filter(rival -> published.replacementOf(rival.key()).isEmpty())
                .filter(rival -> isIdentical(admit.digest(), admit.profile().night(), rival))
                .findFirst()
                .map(twin -> billed(
                        "This night is already billed: the same SQL, variables and input draw numbers under key '%s'."
                                        .formatted(twin.key())
                                + (twin.state().isUndecided()
                                        ? " That run has not ended yet; if it fails, submit again."
                                        : "")
                                + Twin.waysOn(twin.key())));
    }

    /** @param series those that the run is about to draw from */
    static Optional<Refused> atCommit(Run run, Set<String> series, List<Run> rivals, PublishedRuns published) {
        Night night = run.profile().night();
        if (night == null) {
            return Optional.empty();
        }
        Optional<Refused> loss = Replacements.unlessSameNight(run, published)
                .or(() -> Replacements.unlessNothingIsLost(run, night, published));
        if (night.mayOverlap()) {
            // Whoever must insist on a loss has not thereby asked for a second bill.
            return loss.flatMap(_ -> new SecondBills(run, series, published).twin())
                    .filter(twin -> twin.isCertain() && !wasBilledTwiceBefore(run, twin, published))
                    .map(twin -> billed(twin.explainToInsisting()));
        }
        List<Run> committed =
                rivals.stream().filter(rival -> rival.state().isCommitted()).toList();
        return new SecondBills(run, series, published)
                .twin()
                .map(twin -> twin.explain(night))
                .or(new MissedBills(run, night, published)::explain)
                .or(() -> formerTwin(run, night, committed, published))
                .map(why -> billed(
                        why + loss.map(also -> " Also: " + also.message()).orElse("")))
                .or(() -> loss);
    }

    /** Whether the replaced run has rows of the twin too. A loss is only ever found for one that kept a sample. */
    private static boolean wasBilledTwiceBefore(Run run, Twin twin, PublishedRuns published) {
        Run replaced = published.lineFrom(run.profile().replaces()).getFirst();
        return Resemblance.of(SecondBills.nightOf(replaced, published), SecondBills.nightOf(twin.run(), published))
                .filter(rows -> rows.isCertain() || rows.sharesARow())
                .isPresent();
    }

    /** The leader has compared it with the runs of stored format 1, which kept no samples. */
    private static Optional<String> formerTwin(Run run, Night night, List<Run> rivals, PublishedRuns published) {
        return rivals.reversed().stream()
                .filter(rival ->
                        rival.profile().night() == null && rival.digest().equals(night.formerDigest()))
                .filter(_ -> !takesUpReplacedRows(run.profile()))
                .findFirst()
                .map(
                        twin ->
                                ("This night is already billed, as far as can be told: key '%s' drew from the same series, and"
                                                        + " its release kept no sample that would show this to be another night.")
                                                .formatted(twin.key())
                                        + Twin.waysOn(
                                                published.standingFor(twin).key())
                                        + " If this is another night, give --again this once; later nights will not need that.");
    }

    private static Refused billed(String message) {
        return new Refused(Reason.ALREADY_BILLED, message);
    }

    /** It has rows to bill even if a later run had the very same files, since that one left out the replaced run's. */
    private static boolean takesUpReplacedRows(RunProfile profile) {
        Night night = profile.night();
        return profile.replaces() != null && night != null && !night.leavesOut().isEmpty();
    }

    private static boolean isIdentical(String digest, @Nullable Night night, Run rival) {
        Night earlier = rival.profile().night();
        if (night == null || earlier == null) {
            return rival.digest().equals(night == null ? digest : night.formerDigest());
        }
        boolean billedNothing =
                rival.state().isCommitted() && rival.result().drawn().isEmpty();
        // Two nights without a row look alike, and neither is a second bill.
        return night.identity().equals(earlier.identity())
                && (!night.leavesOut().isEmpty() || !billedNothing);
    }
}
