package reckon.coordinator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Lists;

/**
 * What a client must know before it hands a run's tables on, as of one moment.
 *
 * @param refusal why none of them may be
 * @param stale the tables that a pipeline would not read without {@code --allow-stale}
 * @param earlier the run that it corrects, then the one which that corrected, and so on
 */
record Handover(String runId, @Nullable String refusal, List<String> stale, List<Version> earlier) {
    record Version(String key, String runId, List<String> tables) {}

    static Handover of(Run run, PublishedRuns published) {
        String refusal = run.isTrial()
                ? "Run '%s' is a trial, whose numbers are not real. Run it without --dry-run.".formatted(run.key())
                : published
                        .replacementOf(run.key())
                        .map(later -> "Run '%s' has been replaced. Deliver '%s'.".formatted(run.key(), later))
                        .orElse(null);
        return new Handover(
                run.id(),
                refusal,
                published.stale().of(run),
                Lists.map(
                        published.lineFrom(run.profile().replaces()),
                        old -> new Version(old.key(), old.id(), old.profile().tables())));
    }
}
