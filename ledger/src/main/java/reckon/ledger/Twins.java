package reckon.ledger;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.PublishedPath;
import reckon.plan.RunProfile;
import reckon.plan.night.Night;

/**
 * The rule that a night is billed once. A run is compared with its rivals: the runs that have not failed, oldest first,
 * without those that it replaces. The latest twin is the one named, since an older one may be replaced already.
 */
final class Twins {
    private static final String WAYS_ON =
            " To correct that run, give --replaces '%s'. To bill the same rows a second time, give --again.";

    private Twins() {}

    /** What the ledger can tell of a repeated key. Whether its files have the same content is for the leader to check. */
    static Optional<Refused> unlessRepeated(Command.Admit admit, Run run) {
        Night night = admit.profile().night();
        Night first = run.profile().night();
        if (night == null || first == null) {
            return run.digest().equals(admit.digest()) ? Optional.empty() : Optional.of(Refused.keyTaken(run.key()));
        }
        if (!night.timeZone().equals(first.timeZone())) {
            return Optional.of(new Refused(
                    Reason.KEY_TAKEN,
                    "Key '%s' already has a run in another time zone, %s.".formatted(run.key(), first.timeZone())));
        }
        return night.request().equals(first.request()) ? Optional.empty() : Optional.of(Refused.keyTaken(run.key()));
    }

    /** Refuses what is sure to be a second bill without running it. */
    static Optional<Refused> atAdmission(Command.Admit admit, List<Run> rivals) {
        if (!admit.drawsNumbers() || admit.again() || takesUpReplacedRows(admit.profile())) {
            return Optional.empty();
        }
        return rivals.reversed().stream()
                .filter(rival -> isIdentical(admit.digest(), admit.profile().night(), rival))
                .findFirst()
                .map(twin -> new Refused(
                        Reason.ALREADY_BILLED,
                        "This night is already billed: the same SQL, variables and input draw numbers under key '%s'."
                                        .formatted(twin.key())
                                + WAYS_ON.formatted(twin.key())));
    }

    /** @param series those that the run is about to draw from */
    static Optional<Refused> atCommit(Run run, Set<String> series, List<Run> rivals, PublishedRuns published) {
        Night night = run.profile().night();
        if (night == null || night.mayOverlap()) {
            return Optional.empty();
        }
        List<PublishedPath> leftOut =
                night.leavesOut().stream().map(PublishedPath::new).toList();
        boolean pickedSince = false;
        for (Run rival : rivals.reversed()) {
            Night earlier = rival.profile().night();
            if (earlier == null && rival.digest().equals(night.formerDigest()) && !takesUpReplacedRows(run.profile())) {
                return Optional.of(new Refused(
                        Reason.ALREADY_BILLED,
                        ("This night is already billed, as far as can be told: key '%s' drew from the same series, and"
                                                + " its release kept no sample that would show this to be another night.")
                                        .formatted(rival.key())
                                + WAYS_ON.formatted(rival.key())
                                + " If this is another night, give --again too; later nights will not need it."));
            }
            if (earlier == null || !rival.state().isCommitted()) {
                continue;
            }
            if (leavesOut(leftOut, rival, published)) {
                // An operator has had these rows billed anew, and from then on that run stands for them.
                if (earlier.mayOverlap() && night.billsAgain(earlier)) {
                    break;
                }
                continue;
            }
            Optional<String> deed = series.stream()
                    .filter(name -> rival.result().drawn().containsKey(name))
                    .findFirst()
                    .map("drew from the series '%s'"::formatted)
                    .or(() -> tableOfSamePipeline(run, rival).map("wrote the table %s"::formatted));
            // A run that did not record its day was settled by the first one after it that did.
            pickedSince |= deed.isPresent() && night.hasPicked() && earlier.hasPicked();
            if (pickedSince && !earlier.hasPicked()) {
                continue;
            }
            if (deed.isPresent() && (night.billsAgain(earlier) || rival.digest().equals(night.formerDigest()))) {
                return Optional.of(new Refused(Reason.ALREADY_BILLED, explain(night, rival.key(), deed.get())));
            }
            Optional<String> doubt = deed.flatMap(_ -> night.doubtAbout(earlier));
            if (doubt.isPresent()) {
                return Optional.of(new Refused(
                        Reason.ALREADY_BILLED,
                        "This night is already billed, as far as can be told: key '%s' %s for the same variables, and %s."
                                        .formatted(rival.key(), deed.orElseThrow(), doubt.get())
                                + WAYS_ON.formatted(rival.key())
                                + " If these are other events, give --again too, or let the pipeline read a variable"
                                + " that names the batch."));
            }
        }
        return Optional.empty();
    }

    /** It has rows to bill even if a later run had the very same files, since that one left out the replaced run's. */
    private static boolean takesUpReplacedRows(RunProfile profile) {
        Night night = profile.night();
        return profile.replaces() != null && night != null && !night.leavesOut().isEmpty();
    }

    /** What a replaced run billed no longer counts, and a retired one's rows were given up with {@code --forget}. */
    private static boolean leavesOut(List<PublishedPath> paths, Run rival, PublishedRuns published) {
        return paths.stream()
                .anyMatch(path -> published.wouldShow(rival, path)
                        || published.replacementOf(rival.key()).isPresent());
    }

    /** Without a series, a pipeline is known by a table or its SQL, and by the keys among which it looks for its earlier runs. */
    private static Optional<String> tableOfSamePipeline(Run run, Run rival) {
        Night earlier = Objects.requireNonNull(rival.profile().night());
        boolean sameSql = earlier.selectsAs(Objects.requireNonNull(run.profile().night()));
        boolean looksForIt = earlier.leavesOut().stream()
                .map(PublishedPath::new)
                .anyMatch(path -> path.matchesKey(run.key()) && path.matchesKey(rival.key()));
        return rival.profile().tables().stream()
                .filter(table -> !run.drawsNumbers()
                        && looksForIt
                        && (sameSql || run.profile().tables().contains(table)))
                .findFirst();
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

    private static String explain(Night night, String key, String deed) {
        String start = "This night is already billed: key '%s' %s, for the same variables and ".formatted(key, deed);
        if (!night.covers().isEmpty()) {
            return start + "the same published runs." + WAYS_ON.formatted(key);
        }
        String source = night.sources().getFirst().name();
        if (!night.leavesOut().isEmpty()) {
            return "Rows of %s are already billed: key '%s' %s.".formatted(source, key, deed)
                    + " This pipeline leaves out only published/" + String.join(", published/", night.leavesOut())
                    + ", where that run is not. Widen the path, or list the table's former name too."
                    + WAYS_ON.formatted(key);
        }
        return start + "mostly the same rows of " + source + "." + WAYS_ON.formatted(key)
                + " If this is another night, because those rows are a reference table or hold many nights, let the"
                + " pipeline read a variable that names the night, as in getvariable('day') with --set day=...";
    }
}
