package reckon.ledger;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Lists;
import reckon.plan.PublishedPath;
import reckon.plan.RunProfile;
import reckon.plan.night.Likeness;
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
                .or(() -> missedBills(night))
                .or(() -> redatedBills(night, published))
                .or(() -> billsWithoutAKey(run, night, published))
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

    private static Optional<String> missedBills(Night night) {
        return Optional.ofNullable(night.missesItsBills())
                .map(_ ->
                        ("Rows of this night are already billed: it would write rows that published/%s has. The pipeline"
                                        + " means to leave those out, and misses them. Widen its window of dates, or look them up by the"
                                        + " very values that it writes. To bill the same rows a second time, give --again.")
                                .formatted(String.join(", published/", night.leavesOut())));
    }

    /** A run that stands and was told to do the same shows that such rows are due again. */
    private static Optional<String> redatedBills(Night night, PublishedRuns published) {
        if (!night.repeats().contains(Night.Repeat.REDATED)
                || repeatingAs(night, Night.Repeat.REDATED, published).findAny().isPresent()) {
            return Optional.empty();
        }
        return Optional.of(
                ("Rows of this night are already billed: published/%s has their keys, on dates outside the pipeline's"
                                + " window. Widen the window. If such rows are due again, as fees are, give --again this once.")
                        .formatted(String.join(", published/", night.leavesOut())));
    }

    /** Only the user can tell that rows with a NULL in their key are new ones. They never are in input that is sent again. */
    private static Optional<String> billsWithoutAKey(Run run, Night night, PublishedRuns published) {
        if (!night.repeats().contains(Night.Repeat.WITH_NULL)) {
            return Optional.empty();
        }
        List<PublishedPath> paths = Lists.map(night.leavesOut(), PublishedPath::new);
        Optional<String> resent = published.all().reversed().stream()
                .filter(other -> other.profile().night() != null
                        && paths.stream()
                                .anyMatch(path -> published.shows(
                                        other, path, run.profile().replaces())))
                .filter(other -> Resemblance.of(night, SecondBills.nightOf(other, published))
                        .filter(Resemblance::sharesARow)
                        .filter(rows -> rows.likeness().isAtLeastAsAlikeAs(Likeness.SAME_KEYS)
                                || rows.repeatedFile(other.key()).isPresent())
                        .isPresent())
                .findFirst()
                .map(other ->
                        ("Rows of this night are already billed, by key '%s', and the pipeline misses those with a NULL in their"
                                        + " key. Look rows up by values that are never NULL. If all such rows are new, give --again.")
                                .formatted(other.key()));
        if (resent.isPresent()
                || repeatingAs(night, Night.Repeat.WITH_NULL, published).anyMatch(Night::mayOverlap)) {
            return resent;
        }
        return Optional.of(
                ("Rows of this night are already billed, as far as can be told: published/%s has their keys, with a NULL that"
                                + " no lookup finds. If such a key names one row, look it up by IS NOT DISTINCT FROM, or by its columns that are"
                                + " never NULL. If rows with a NULL in their key are always new, give --again this once.")
                        .formatted(String.join(", published/", night.leavesOut())));
    }

    /** The standing nights that leave out the same tables, and have repeated their keys in this way. */
    private static Stream<Night> repeatingAs(Night night, Night.Repeat kind, PublishedRuns published) {
        return published.all().stream()
                .filter(other -> published.replacementOf(other.key()).isEmpty())
                .flatMap(other -> Stream.ofNullable(other.profile().night()))
                .filter(other ->
                        other.repeats().contains(kind) && other.leavesOut().equals(night.leavesOut()));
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
