package reckon.coordinator.admission;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import reckon.api.PipelineRequest;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.planning.Unbound;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.sql.index.Declarations;

/**
 * Whether a submission has failed to bind only for want of a table, a column or an index that an open run is the first to
 * publish. Its methods block.
 *
 * @param seen the runs that were visible to the failed plan
 * @param view what that plan has asked of them
 */
record Awaited(Majority majority, PublishedRuns seen, PublishedView view) {
    boolean explains(ReckonException failure, Submission submission) {
        if (failure.kind() != ReckonException.Kind.USAGE) {
            return false;
        }
        List<Run> open = openBefore(submission.key());
        return !view.awaitedFrom(open).isEmpty()
                || onlyReadsOneOf(view.indexesAwaitedFrom(open), submission.request())
                || (failure.getCause() instanceof Unbound
                        && new AwaitedColumns(majority, view, submission.request()).mayComeFrom(open));
    }

    /** The runs that a new one of this key would come after, and that its plan has not seen. */
    private List<Run> openBefore(String key) {
        Set<String> ids = seen.all().stream().map(Run::id).collect(toSet());
        return majority.read(now -> now.unfailedRun(key).isPresent()
                ? List.of()
                : now.runs().stream()
                        .filter(run -> run.state().isUndecided() || run.state().isCommitted())
                        .filter(run -> !ids.contains(run.id()) && !run.isTrial())
                        .filter(run -> run.profile().project().equals(seen.project()))
                        .toList());
    }

    /** It cannot know the columns of an index that it does not declare itself. */
    private static boolean onlyReadsOneOf(List<String> indexes, PipelineRequest request) {
        return !indexes.isEmpty()
                && !Declarations.of(request.file(), request.sql())
                        .indexes()
                        .keySet()
                        .containsAll(indexes);
    }

    /** Binding has stopped at the first table that is missing, and a later statement may lack another. It blocks. */
    static List<String> publishedPathsOf(Submission submission) {
        PipelineRequest request = submission.request();
        var settings = new BindSettings(request.variables(), submission.time(), request.timeZone());
        return Binders.SHARED.sourcesOf(request.file(), request.sql(), settings).stream()
                .filter(spec -> spec.published() && !(spec instanceof SourceSpec.Claimed))
                .flatMap(spec -> spec.globs().stream())
                .distinct()
                .toList();
    }
}
