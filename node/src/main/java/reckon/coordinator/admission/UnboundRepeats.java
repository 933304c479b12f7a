package reckon.coordinator.admission;

import java.nio.file.NoSuchFileException;
import java.util.Optional;
import reckon.api.PipelineRequest;
import reckon.coordinator.member.Majority;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.PublishedPath;
import reckon.plan.Retention;
import reckon.plan.night.Night;

/** Answers the repeat of a published run that no longer binds, since the runs which it read are retired or have other columns. */
record UnboundRepeats(Majority majority, SameRequest same) {

    /** Empty for any other submission, and while input files are missing, which may come back. It blocks. */
    Optional<Run> repeatedBy(Submission submission, Throwable failure) {
        boolean lacksFiles = Holds.causesOf(failure).anyMatch(NoSuchFileException.class::isInstance);
        PublishedRuns published =
                majority.readFresh(view -> view.published(submission.request().project()));
        Run run = majority.read(view -> view.run(submission.key()))
                .filter(Run::hasTables)
                .filter(found ->
                        found.profile().paths().stream().anyMatch(path -> !lacksFiles || isGone(path, published)))
                .orElse(null);
        Night night = run == null ? null : run.profile().night();
        if (run == null || night == null || !same.repeatsItsRun(submission)) {
            return Optional.empty();
        }
        PipelineRequest request = submission.request();
        if (!night.timeZone().equals(request.timeZone())
                || (request.replaces() != null
                        && !request.replaces().equals(run.profile().replaces()))) {
            throw Majority.asMistake(Reply.Refused.keyTaken(run.key(), run.profile()));
        }
        // Only binding tells which files its paths match now.
        if (!night.input().isEmpty()) {
            throw Majority.asMistake(new Reply.Refused(
                    Reply.Reason.KEY_TAKEN,
                    ("Key '%1$s' already has a run. What it read is retired or has changed, so this request's input"
                                    + " cannot be compared with it. `reckon output '%1$s'` gives its result.")
                            .formatted(run.key())));
        }
        return Optional.of(run);
    }

    private static boolean isGone(PublishedPath path, PublishedRuns published) {
        return published.all().stream()
                        .anyMatch(run -> run.retention() != Retention.KEPT && published.wouldShow(run, path))
                && published.all().stream().noneMatch(run -> published.shows(run, path, null));
    }
}
