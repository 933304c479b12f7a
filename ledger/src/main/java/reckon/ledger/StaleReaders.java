package reckon.ledger;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Provenance;

/**
 * Keeps a run from starting on {@link StaleTables}. It is judged at its turn, since the runs before it may be the repair. A
 * correction that commits while it runs sends it back to the queue, so that it is judged again.
 */
final class StaleReaders {
    private static final int NAMED_RUNS = 50;

    private StaleReaders() {}

    /** With how much its operator can have seen, which is all that {@code --allow-stale} covers. */
    static Run admitted(Run run, PublishedRuns published) {
        return !run.isTrial()
                        && (run.isUnplanned() || run.profile().use().waivers().allowStale())
                ? run.with(run.terms().knowing(published.lastTurn()))
                : run;
    }

    /** A run that builds claims reads what was billed, right or wrong. */
    static Optional<Refused> beforeStart(Run run, PublishedRuns published) {
        return run.buildsClaims()
                ? Optional.empty()
                : replaced(run, published)
                        .or(() -> stale(run, published))
                        .or(() -> afterRetiredNight(run, published))
                        .map(message -> new Refused(Reason.INVALID, message));
    }

    /** With what it sees and accepts, as it starts now. One that an earlier release has admitted stays as it is. */
    static Run started(Run run, PublishedRuns published) {
        Provenance planned = run.profile().provenance();
        if (planned == null) {
            return run;
        }
        return run.with(run.profile()
                .with(
                        run.buildsClaims()
                                ? Provenance.of(List.of())
                                : new Provenance(
                                        planned.readings(),
                                        published.lastTurn(),
                                        new TreeMap<>(inTheWayOf(run, published)),
                                        run.profile().replaces() == null
                                                ? null
                                                : published.stale().repairedBy(run))));
    }

    /** Finding the stale tables takes a pass over all runs, which one that reads none of them is spared. */
    private static Map<String, List<String>> inTheWayOf(Run run, PublishedRuns published) {
        Provenance own = run.profile().provenance();
        return own != null && own.readings().isEmpty()
                ? Map.of()
                : published.stale().inTheWayOf(run);
    }

    /** An exact key reads a replaced run only if the request says so, and if the correction was there first. */
    private static Optional<String> replaced(Run run, PublishedRuns published) {
        boolean isMeant = run.profile().use().waivers().readReplaced();
        return namedBy(run, published)
                .filter(named -> published
                        .replacementOf(named.key())
                        .flatMap(published::find)
                        .filter(correction -> !isMeant || correction.admittedAtMillis() > run.admittedAtMillis())
                        .isPresent())
                .findFirst()
                .map(named ->
                        """
                        Run '%s', which this one reads by its key, was replaced by '%s'%s. Read that one instead. To read the \
                        replaced one, as a credit note does, submit this run again with --read-replaced.""".formatted(named.key(), published.standingFor(named).key(), isMeant ? " meanwhile" : ""));
    }

    private static Optional<String> afterRetiredNight(Run run, PublishedRuns published) {
        return run.profile().replaces() == null || run.profile().use().waivers().allowStale()
                ? Optional.empty()
                : published.stale().retiredNightBefore(run).map(night -> """
                        This replacement carries a table on from run '%s', which is retired, so it would lack that night. Replace \
                        that run first, from its own input. If this one needs nothing of it, give --allow-stale.""".formatted(night.key()));
    }

    private static Stream<Run> namedBy(Run run, PublishedRuns published) {
        return run.profile().paths().stream()
                .flatMap(path -> path.namedKeys().stream())
                .distinct()
                .flatMap(key -> published.find(key).stream());
    }

    private static Optional<String> stale(Run run, PublishedRuns published) {
        Map<String, List<String>> tables = inTheWayOf(run, published);
        boolean isAllowed = run.profile().use().waivers().allowStale();
        long known = Objects.requireNonNullElse(run.terms().knownTurn(), Long.MAX_VALUE);
        if (tables.entrySet().stream()
                .allMatch(own -> isAllowed
                        && own.getValue().stream()
                                .allMatch(table -> published.stale().since(own.getKey(), table) <= known))) {
            return Optional.empty();
        }
        List<String> keys = tables.keySet().stream().limit(NAMED_RUNS).toList();
        Map<String, String> changes = keys.stream()
                .collect(Collectors.toMap(
                        key -> key, key -> changedKeys(published.find(key).orElseThrow(), published)));
        return Optional.of("""
                This run needs stale tables, whose sources have since been replaced or have come late.%s If they are right \
                as they are, give --allow-stale once. Otherwise run each of these again, in this order, with %s, a new key and:
                %s%s""".formatted(
                isAllowed ? " Some went stale after it was submitted, so its --allow-stale does not cover them." : "",
                changes.values().stream().allMatch(String::isEmpty)
                        ? "its own input and variables"
                        : "its own input, the change in its variables or SQL that stands beside it",
                keys.stream()
                        .map(key -> "    --replaces '%s'  # %s%s"
                                .formatted(key, String.join(", ", tables.get(key)), changes.get(key)))
                        .collect(Collectors.joining("\n")),
                tables.size() > NAMED_RUNS
                        ? "\n    and %d more, which the next refusal names".formatted(tables.size() - NAMED_RUNS)
                        : ""));
    }

    /** An exact key does not follow a replacement, so a repair must be given the new one. */
    private static String changedKeys(Run stale, PublishedRuns published) {
        return namedBy(stale, published)
                .filter(named -> published
                        .replacementOf(named.key())
                        .flatMap(published::find)
                        .map(correction -> Lineage.turnOf(correction)
                                > Lineage.provenanceOf(stale).seen())
                        .orElse(!published.stale().of(named).isEmpty()))
                .map(named -> {
                    Run standing = published.standingFor(named);
                    return "; read %s in place of %s"
                            .formatted(
                                    published.stale().of(standing).isEmpty()
                                            ? standing.key()
                                            : "the newest run that replaces it",
                                    named.key());
                })
                .collect(Collectors.joining());
    }
}
