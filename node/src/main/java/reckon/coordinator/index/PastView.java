package reckon.coordinator.index;

import java.lang.module.ModuleDescriptor.Version;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import reckon.api.RunStatus;
import reckon.coordinator.RunRecords;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.input.store.StoreRefusal;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.night.RunAccount;

/**
 * What {@code published/} showed to a run, as far as that is still there.
 *
 * @param gone the runs that it may have read, and that are retired or lost
 * @param meanwhile those that changed what its paths show while it was open, so that it may or may not have seen them
 */
record PastView(Run run, Optional<RunAccount> account, PublishedRuns then, List<Run> meanwhile, List<Run> gone) {
    /** Earlier releases gave a run's clock microseconds, and did not keep them. */
    private static final Version KEEPS_ITS_CLOCK = Version.parse("0.14.0");

    /** It blocks. */
    static PastView of(Run run, ClaimBuilder builder) {
        Optional<RunAccount> account = accountOf(run, builder);
        List<String> pinned = account.map(RunAccount::covers).orElse(List.of());
        PublishedRuns atItsCommit = builder.admission().visibleRuns().upTo(run);
        List<PublishedPath> paths = run.profile().paths();
        // It last started after the latest run with which it takes turns, and so saw all that was committed before
        // that.
        long turnBefore = atItsCommit.all().stream()
                .filter(other -> !other.key().equals(run.key()) && takeTurns(run, other))
                .mapToLong(other -> other.profile().use().turn())
                .max()
                .orElse(0);
        List<Run> meanwhile = Lists.filter(
                atItsCommit.all(),
                other -> !other.key().equals(run.key())
                        && atItsCommit.wouldChange(other, paths)
                        && !takeTurns(run, other)
                        && other.profile().use().turn() >= turnBefore
                        && !pinned.contains(other.key())
                        && endMillisOf(other) >= run.admittedAtMillis());
        PublishedRuns then = atItsCommit.only(other -> !meanwhile.contains(other) || !wentFirst(run, other, pinned));
        return new PastView(
                run,
                account,
                then,
                meanwhile,
                Lists.filter(
                        then.all(),
                        other -> !other.key().equals(run.key())
                                && paths.stream()
                                        .anyMatch(path -> then.wouldShow(other, path)
                                                && (then.stands(other) || path.names(other.key())))
                                && !isThere(other, builder)));
    }

    private static Optional<RunAccount> accountOf(Run run, ClaimBuilder builder) {
        try {
            return new RunRecords(builder.services(), run).account();
        } catch (ReckonException e) {
            if (e.kind() == ReckonException.Kind.TRANSIENT || StoreRefusal.caused(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Then the later one has started after the earlier was visible. */
    private static boolean takeTurns(Run one, Run other) {
        return !Collections.disjoint(
                        one.profile().use().declared(), other.profile().use().declared())
                || !Collections.disjoint(
                        one.result().drawn().keySet(), other.result().drawn().keySet());
    }

    private static double endMillisOf(Run run) {
        String figures = run.result().summary();
        return run.admittedAtMillis()
                + (figures.isEmpty()
                        ? 0
                        : 1000
                                * Json.TEXT
                                        .readValue(figures, RunStatus.Figures.class)
                                        .seconds());
    }

    /** As far as can be told, since a reader that was sent back to the queue has started again later. */
    private static boolean wentFirst(Run reader, Run writer, List<String> pinned) {
        return pinned.stream().anyMatch(key -> key.equals(writer.profile().replaces()))
                || reader.terms().priority().isAbove(writer.terms().priority())
                || (reader.terms().priority() == writer.terms().priority()
                        && reader.admittedAtMillis() < writer.admittedAtMillis());
    }

    boolean knowsItsClock() {
        return account.filter(kept -> Version.parse(kept.release()).compareTo(KEEPS_ITS_CLOCK) >= 0)
                .isPresent();
    }

    /** Empty unless one of the tables reads what was published while the run was open. */
    Optional<String> doubtAbout(Pipeline pipeline, Collection<String> tables) {
        return meanwhile.stream()
                .filter(other -> tables.stream()
                        .anyMatch(
                                readersOf(pipeline, glob -> then.wouldChange(other, List.of(new PublishedPath(glob))))
                                        ::contains))
                .findFirst()
                .map(other ->
                        "Run '%s' was published while '%s' was open, and is taken as %s by it, of which there is no record."
                                .formatted(
                                        other.key(),
                                        run.key(),
                                        then.find(other.key()).isPresent() ? "read" : "not read"));
    }

    static boolean isThere(Run run, ClaimBuilder builder) {
        try {
            return run.hasTables() && !builder.tablesOf(run).isEmpty();
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA || StoreRefusal.caused(e)) {
                throw e;
            }
            return false;
        }
    }

    PublishedView shownBy(PublishedView view) {
        return run.profile().recorded() && run.profile().reads().isEmpty() ? view : view.asSeenBy(run, then, gone);
    }

    /** The names of the steps that may get other rows from {@code published/} than the run did. */
    Set<String> changedStepsOf(Pipeline pipeline) {
        return readersOf(
                pipeline,
                glob -> !run.profile().reads().contains(glob)
                        || gone.stream().anyMatch(other -> then.wouldShow(other, new PublishedPath(glob))));
    }

    /** The names of the steps that read such a path, themselves or through others. */
    private static Set<String> readersOf(Pipeline pipeline, Predicate<String> wanted) {
        Set<String> readers = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Pipeline.Step step : pipeline.steps()) {
            if (step.body()
                    .operators()
                    .anyMatch(rel -> (rel instanceof Rel.Read read && readers.contains(read.step()))
                            || (rel instanceof Rel.Scan scan
                                    && Planning.publishedPaths(
                                                    List.of(pipeline.sources().get(scan.source())))
                                            .stream()
                                            .anyMatch(wanted)))) {
                readers.add(step.name());
            }
        }
        return readers;
    }
}
