package reckon.coordinator.index;

import java.lang.module.ModuleDescriptor.Version;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reckon.api.RunStatus;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.records.RunRecords;
import reckon.input.store.StoreRefusal;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Spelling;
import reckon.plan.night.RunAccount;

/**
 * What {@code published/} showed to a run, as far as that is still there.
 *
 * @param meanwhile the runs that changed what its paths show while it was open, in the order of their commits, unless a
 *     record tells whether it saw them
 * @param gone the runs that it may have read, and that are retired or lost
 */
record PastView(Run run, Optional<RunAccount> account, PublishedRuns then, List<Run> meanwhile, List<Run> gone) {
    /** Earlier releases gave a run's clock microseconds, and did not keep them. */
    private static final Version KEEPS_ITS_CLOCK = Version.parse("0.14.0");

    /** It blocks. */
    static PastView of(Run run, ClaimBuilder builder) {
        Optional<RunAccount> account = accountOf(run, builder);
        // The ledger lists all that a run was shown, unless it reads its own tables. The account has those it pinned.
        List<String> shown = figuresOf(run).covers();
        List<String> read = Lists.join(shown, account.map(RunAccount::covers).orElse(List.of()));
        PublishedRuns atItsCommit = builder.planner()
                .requests()
                .visibleRuns(run.profile().project())
                .upTo(run);
        List<PublishedPath> paths = run.profile().paths();
        // It last started after the latest run with which it takes turns, and so saw all that was committed before
        // that.
        long turnBefore = atItsCommit.all().stream()
                .filter(other -> !other.key().equals(run.key()) && takeTurns(run, other))
                .mapToLong(other -> other.profile().use().turn())
                .max()
                .orElse(0);
        Set<String> seen = read.stream()
                .flatMap(key -> atItsCommit.lineFrom(key).stream())
                .map(Run::key)
                .collect(Collectors.toSet());
        List<Run> unlisted = Lists.filter(
                atItsCommit.all(),
                other -> !other.key().equals(run.key())
                        && atItsCommit.wouldChange(other, paths)
                        && !takeTurns(run, other)
                        && other.profile().use().turn() >= turnBefore
                        && !seen.contains(other.key())
                        && other.admittedAtMillis() + 1000 * figuresOf(other).seconds() >= run.admittedAtMillis());
        List<Run> unseen = Lists.filter(
                unlisted,
                other -> (!shown.isEmpty() && paths.stream().anyMatch(path -> atItsCommit.wouldShow(other, path)))
                        || atItsCommit.lineFrom(other.key()).stream()
                                .anyMatch(former -> read.contains(former.key())
                                        && paths.stream().noneMatch(path -> path.names(former.key()))));
        PublishedRuns then = atItsCommit.only(other -> !unseen.contains(other));
        List<Run> meanwhile = unlisted.stream()
                .filter(other -> !unseen.contains(other))
                .sorted(Comparator.comparingLong(other -> other.profile().use().turn()))
                .toList();
        PublishedRuns earliest = then.only(other -> !meanwhile.contains(other));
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
                                                && (then.stands(other)
                                                        || earliest.stands(other)
                                                        || path.names(other.key())))
                                && !isThere(other, builder)));
    }

    private static Optional<RunAccount> accountOf(Run run, ClaimBuilder builder) {
        try {
            return new RunRecords(builder.warehouse(), builder.warehouseAddress(), run).account();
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

    private static RunStatus.Figures figuresOf(Run run) {
        String figures = run.result().summary();
        return figures.isEmpty() ? RunStatus.Figures.NONE : Json.TEXT.readValue(figures, RunStatus.Figures.class);
    }

    boolean knowsItsClock() {
        return account.filter(kept -> Version.parse(kept.release()).compareTo(KEEPS_ITS_CLOCK) >= 0)
                .isPresent();
    }

    /** Those of {@link #meanwhile} that change what a pattern of the pipeline finds. A key that it names is no question. */
    List<Run> doubtfulFor(Pipeline pipeline) {
        List<PublishedPath> patterns = Lists.filter(
                Lists.map(Planning.publishedPaths(pipeline.sources()), then::pathOf),
                path -> path.namedKeys().isEmpty());
        return Lists.filter(meanwhile, other -> then.wouldChange(other, patterns));
    }

    PastView without(List<Run> unseen) {
        return new PastView(run, account, then.only(other -> !unseen.contains(other)), List.of(), gone);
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
        view.rebuild(run);
        return run.profile().recorded() && run.profile().reads().isEmpty() ? view : view.asSeenBy(run, then, gone);
    }

    /** The names of the steps that may get other rows from {@code published/} than the run did. */
    Set<String> changedStepsOf(Pipeline pipeline) {
        return readersOf(
                pipeline,
                glob -> !run.profile().reads().contains(glob)
                        || gone.stream().anyMatch(other -> then.wouldShow(other, then.pathOf(glob))));
    }

    /** The names of the steps that read such a path, themselves or through others. */
    private static Set<String> readersOf(Pipeline pipeline, Predicate<String> wanted) {
        Set<String> readers = new TreeSet<>(Spelling.ORDER);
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
