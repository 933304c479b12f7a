package reckon.ledger;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Retention;
import reckon.plan.published.RunProfile;

/** What a run must be to take another's place. {@link IndexRules} has what concerns its keys. */
public final class Replacements {
    private static final List<Pattern> MONTHS = List.of(
            Pattern.compile("(?<!\\d)(?<year>(?:19|20)\\d\\d)\\D?(?<month>0[1-9]|1[0-2])(?:\\d\\d){0,4}(?!\\d)"),
            Pattern.compile("(?<!\\d)(?<year>(?:19|20)\\d\\d)\\D(?<month>[1-9])\\D\\d\\d?(?!\\d)"),
            Pattern.compile("(?<!\\d)(?<month>0[1-9]|1[0-2])\\D(?<year>(?:19|20)\\d\\d)(?!\\D?\\d)"));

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
            Optional<Refused> unfit = unlessTablesFit(
                    key,
                    replaced.tables().equals(profile.tables()) ? replaced.tables() : replaced.tellingTables(),
                    profile);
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
        if (line.getFirst().retention() != Retention.KEPT
                && !line.getFirst().result().drawn().isEmpty()
                && profile.indexes() != null
                && !profile.use().waivers().again()) {
            return Optional.of(new Refused(Reason.INVALID, """
                    Run '%s' is retired, so no pipeline can read its numbered rows to credit them, and this replacement \
                    would bill beside them. If you credit them from a copy of your own, or need not, give --again.""".formatted(key)));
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
    public static Optional<Refused> unlessTablesFit(String key, List<String> tables, RunProfile profile) {
        return Collections.disjoint(tables, tables.equals(profile.tables()) ? tables : profile.tellingTables())
                ? Optional.of(new Refused(
                        Reason.INVALID,
                        "Run '%s' has the tables %s, and this pipeline writes none of them, so it cannot replace that run. Check the key."
                                .formatted(key, tables)))
                : Optional.empty();
    }

    private static boolean namesAnotherMonth(String key, String former) {
        List<String> months = monthsIn(former);
        return !months.isEmpty() && Collections.indexOfSubList(months, monthsIn(key)) != 0;
    }

    private static List<String> monthsIn(String key) {
        return MONTHS.stream()
                .flatMap(spelling -> spelling.matcher(key).results())
                .sorted(Comparator.comparingInt(MatchResult::start))
                .map(found -> found.group("year") + "-" + Integer.parseInt(found.group("month")))
                .distinct()
                .toList();
    }
}
