package reckon.coordinator.index;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.input.store.StoreRefusal;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Source;

/**
 * What {@code published/} showed to a run, as far as that is still there.
 *
 * @param gone the runs that it may have read, and that are retired or lost
 */
record PastView(Run run, PublishedRuns then, List<Run> gone) {
    /** It blocks. */
    static PastView of(Run run, ClaimBuilder builder) {
        PublishedRuns then = builder.admission().visibleRuns().upTo(run);
        List<PublishedPath> paths = run.profile().paths();
        return new PastView(
                run,
                then,
                Lists.filter(
                        then.all(),
                        other -> !other.key().equals(run.key())
                                && paths.stream()
                                        .anyMatch(path -> then.wouldShow(other, path)
                                                && (then.stands(other) || path.names(other.key())))
                                && !isThere(other, builder)));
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
        Set<String> changed = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Pipeline.Step step : pipeline.steps()) {
            if (step.body()
                    .operators()
                    .anyMatch(rel -> (rel instanceof Rel.Read read && changed.contains(read.step()))
                            || (rel instanceof Rel.Scan scan
                                    && hasChanged(pipeline.sources().get(scan.source()))))) {
                changed.add(step.name());
            }
        }
        return changed;
    }

    private boolean hasChanged(Source source) {
        return Planning.publishedPaths(List.of(source)).stream()
                .anyMatch(glob -> !run.profile().reads().contains(glob)
                        || gone.stream().anyMatch(other -> then.wouldShow(other, new PublishedPath(glob))));
    }
}
