package reckon.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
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

    /** A run that builds claims reads what was billed, right or wrong. */
    static Optional<Refused> beforeStart(Run run, PublishedRuns published) {
        return run.buildsClaims()
                ? Optional.empty()
                : replacedMeanwhile(run, published)
                        .or(() -> stale(run, published))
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
                                        new TreeMap<>(inTheWayOf(run, published)))));
    }

    /** Finding the stale tables takes a pass over all runs, which one that reads none of them is spared. */
    private static Map<String, List<String>> inTheWayOf(Run run, PublishedRuns published) {
        Provenance own = run.profile().provenance();
        return own != null && own.readings().isEmpty()
                ? Map.of()
                : published.stale().inTheWayOf(run);
    }

    /** An exact key reads a replaced run on purpose only if the correction was there first. */
    private static Optional<String> replacedMeanwhile(Run run, PublishedRuns published) {
        return run.profile().paths().stream()
                .flatMap(path -> path.namedKeys().stream())
                .flatMap(key -> published.replacementOf(key).flatMap(published::find).stream())
                .filter(correction -> correction.admittedAtMillis() > run.admittedAtMillis())
                .findFirst()
                .map(correction ->
                        "Run '%s', which this one reads by its key, was replaced by '%s' meanwhile. Read that one, or submit this run again to read the replaced one."
                                .formatted(correction.profile().replaces(), correction.key()));
    }

    private static Optional<String> stale(Run run, PublishedRuns published) {
        Map<String, List<String>> tables = inTheWayOf(run, published);
        if (tables.isEmpty() || run.profile().use().waivers().allowStale()) {
            return Optional.empty();
        }
        return Optional.of("""
                This run needs stale tables, which were computed from a run that has since been replaced. If they are right \
                as they are, give --allow-stale once. Otherwise run each of these again, in this order, with its own input \
                and variables, a new key and:
                %s%s""".formatted(
                tables.entrySet().stream()
                        .limit(NAMED_RUNS)
                        .map(own ->
                                "    --replaces '%s'  # %s".formatted(own.getKey(), String.join(", ", own.getValue())))
                        .collect(Collectors.joining("\n")),
                tables.size() > NAMED_RUNS
                        ? "\n    and %d more, which the next refusal names".formatted(tables.size() - NAMED_RUNS)
                        : ""));
    }
}
