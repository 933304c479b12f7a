package reckon.ledger;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.PublishedPath;
import reckon.plan.RunProfile;
import reckon.plan.night.Night;
import reckon.plan.night.Resemblance;

/** What a run must be to take another's place, so that hiding that one neither loses a bill nor causes a second. */
public final class Replacements {
    private static final Pattern MONTH =
            Pattern.compile("(.*?)(?<!\\d)(\\d{4}\\D?(?:0[1-9]|1[0-2]))(?:\\d\\d)?(?!\\d)");

    private Replacements() {}

    /** Asked at admission and again at the commit, since two replacements can be under way at once. */
    static Optional<Refused> unlessReplaceable(String ownKey, RunProfile profile, PublishedRuns published) {
        String key = profile.replaces();
        if (key == null) {
            return Optional.empty();
        }
        List<Run> line = published.lineFrom(key);
        if (published.isVoid(key)) {
            String wayOn = published
                    .replacementOf(key)
                    .or(() -> line.stream().findFirst().map(Run::key))
                    .map("Give --replaces '%s'."::formatted)
                    .orElse("Submit the night without --replaces.");
            return Optional.of(new Refused(
                    Reason.NO_SUCH_RUN, "Run '%s' is void, so it cannot be replaced. %s".formatted(key, wayOn)));
        }
        if (line.isEmpty()) {
            return Optional.of(new Refused(
                    Reason.NO_SUCH_RUN,
                    "No run is published under key '%s', so there is nothing to replace.".formatted(key)));
        }
        RunProfile replaced = line.getFirst().profile();
        if (replaced.recorded() && profile.recorded()) {
            Optional<Refused> unfit = unlessTablesFit(key, replaced.tables(), profile, published);
            if (unfit.isPresent()) {
                return unfit;
            }
        }
        if (published.replacementOf(key).isPresent()) {
            String standing = published.standingFor(line.getFirst()).key();
            return Optional.of(new Refused(
                    Reason.ALREADY_REPLACED,
                    "Run '%s' is already replaced by '%s'. To correct it once more, give --replaces '%s'."
                            .formatted(key, standing, standing)));
        }
        return line.stream()
                .map(Run::key)
                .filter(former -> namesAnotherMonth(ownKey, former))
                .findFirst()
                .map(former -> new Refused(
                        Reason.INVALID,
                        ("A path finds a replacement under its own key and under the one that it replaces, so '%s' and '%s'"
                                        + " would put it into two months. Give it a key of the same month, such as '%s-b'.")
                                .formatted(ownKey, former, key)));
    }

    /** @param tables of the run that is to be replaced */
    public static Optional<Refused> unlessTablesFit(
            String key, List<String> tables, RunProfile profile, PublishedRuns published) {
        if (Collections.disjoint(tables, profile.tables())) {
            return Optional.of(new Refused(
                    Reason.INVALID,
                    "Run '%s' has the tables %s, and this pipeline writes none of them, so it cannot replace that run. Check the key."
                            .formatted(key, tables)));
        }
        List<Run> line = published.lineFrom(key);
        for (PublishedPath path : pathsLeftOut(published)) {
            Optional<String> lacking = tables.stream()
                    .filter(table -> !profile.tables().contains(table)
                            && line.stream().anyMatch(run -> path.matches(run.key(), table)))
                    .findFirst();
            if (lacking.isPresent() && !hasTakenThePlaceOf(path, profile)) {
                return Optional.of(new Refused(
                        Reason.INVALID,
                        ("Pipelines leave out what %s has billed, and this one does not write the table %s. Without it the"
                                        + " rows of run '%s' could be billed again. Write that table too, or copy it from that run.")
                                .formatted(path, lacking.get(), key)));
            }
        }
        return Optional.empty();
    }

    /** Replacing another night's run by mistake would take its bills out of every statement. */
    static Optional<Refused> unlessSameNight(Run run, PublishedRuns published) {
        List<Run> line = published.lineFrom(run.profile().replaces());
        if (line.isEmpty()
                || line.getFirst().profile().night() == null
                || line.getFirst().result().drawn().isEmpty()) {
            return Optional.empty();
        }
        String key = line.getFirst().key();
        Night night = SecondBills.nightOf(run, published);
        Night former = SecondBills.nightOf(line.getFirst(), published);
        Optional<Resemblance> rows = Resemblance.of(night, former);
        String lost = " so its bills would drop out of published/. Check the key after --replaces.";
        if (night.isForAnotherPeriodThan(former)) {
            boolean same = rows.map(Replacements::billsAllItsRows)
                    .orElse(former.sources().isEmpty());
            return same
                    ? Optional.empty()
                    : Optional.of(new Refused(
                            Reason.INVALID,
                            "Run '%s' is for another date and may have other rows,%s If that run should not stand, give --again too."
                                    .formatted(key, lost)));
        }
        boolean otherValues = night.isForOtherValuesThan(former);
        boolean namesIt = (night.isForThePeriodOf(former) && !otherValues)
                || line.stream().anyMatch(earlier -> continues(run.key(), earlier.key()));
        return rows.filter(found -> !namesIt
                        && (found.showsAnotherNight()
                                || (otherValues && found.passesTheSameRows() && !billsAllItsRows(found))))
                .map(_ -> new Refused(
                        Reason.INVALID,
                        ("Run '%s' has other rows, and may be another night,%s If that run should not stand, use a key"
                                        + " that starts with its own, such as '%1$s-b', or give --again too.")
                                .formatted(key, lost)));
    }

    private static boolean billsAllItsRows(Resemblance rows) {
        return rows.isCertainWhateverIsChosen() && !rows.mayLeaveRowsBehind();
    }

    /** As {@code night-1-b} does {@code night-1}, and {@code night-10} does not. */
    static boolean continues(String key, String former) {
        return key.length() > former.length()
                && key.startsWith(former)
                && !Character.isDigit(key.charAt(former.length()));
    }

    /** Rows that a correction takes out are billed by no run, if a later one has left them out as billed. */
    static Optional<Refused> unlessNothingIsLost(Run run, Night night, PublishedRuns published) {
        List<Run> line = published.lineFrom(run.profile().replaces());
        Run replaced = line.isEmpty() ? null : line.getFirst();
        Night former = replaced == null ? null : replaced.profile().night();
        if (replaced == null || former == null) {
            return Optional.empty();
        }
        List<String> later = published.all().stream()
                .dropWhile(other -> !other.id().equals(line.getLast().id()))
                .filter(other -> !line.contains(other))
                .filter(other -> published.replacementOf(other.key()).isEmpty())
                .filter(other -> Optional.ofNullable(other.profile().night())
                        .filter(its -> its.leavesOut().stream()
                                .anyMatch(path -> published.wouldShow(replaced, new PublishedPath(path))))
                        .filter(its -> night.lacksARowOf(former, its))
                        .isPresent())
                .map(Run::key)
                .toList();
        return later.isEmpty()
                ? Optional.empty()
                : Optional.of(new Refused(
                        Reason.INVALID,
                        ("This correction takes rows out of '%s' that the runs %s may have too, and have left out as billed. Give --again"
                                        + " too. Then, to bill those rows, submit the files of each of those runs under a new key, with --again.")
                                .formatted(replaced.key(), later)));
    }

    /** A pipeline whose table was renamed leaves out by the former name and by the new one. */
    private static boolean hasTakenThePlaceOf(PublishedPath former, RunProfile profile) {
        Night night = profile.night();
        List<PublishedPath> paths = night == null
                ? List.of()
                : night.leavesOut().stream().map(PublishedPath::new).toList();
        return paths.stream().anyMatch(path -> profile.tables().stream().anyMatch(path::matchesTable))
                && paths.stream().anyMatch(path -> path.toString().equals(former.toString()));
    }

    private static List<PublishedPath> pathsLeftOut(PublishedRuns published) {
        return published.all().stream()
                .flatMap(run -> Optional.ofNullable(run.profile().night()).stream())
                .flatMap(night -> night.leavesOut().stream())
                .distinct()
                .map(PublishedPath::new)
                .toList();
    }

    private static boolean namesAnotherMonth(String key, String former) {
        Matcher own = MONTH.matcher(key);
        Matcher other = MONTH.matcher(former);
        return own.lookingAt()
                && other.lookingAt()
                && own.group(1).equals(other.group(1))
                && !own.group(2).equals(other.group(2));
    }
}
