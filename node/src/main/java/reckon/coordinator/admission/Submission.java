package reckon.coordinator.admission;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.ledger.Command;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.RunProfile;
import reckon.plan.StagePlan;
import reckon.planner.explain.Explanation;
import reckon.warehouse.Warehouse;

/**
 * A request to run a pipeline, with its key and deadline checked.
 *
 * @param deadlineMillis since the epoch, or 0 for none
 */
public record Submission(String key, PipelineRequest request, Instant time, long deadlineMillis) {
    static Submission of(PipelineRequest request, Instant now) {
        return new Submission(keyOf(request), request, now, millisOf(request.deadline()));
    }

    static String keyOf(PipelineRequest request) {
        String key = request.key();
        if (key == null) {
            throw new ReckonException(USAGE, "the request needs a `key`");
        }
        Warehouse.checkKey(key);
        return key;
    }

    /** @param published what the plan has seen */
    public Command.Admit command(Billing billing, RunProfile profile, PublishedRuns published) {
        StagePlan plan = billing.stages();
        // A night that reads its own earlier tables would list every night before it, and that for good.
        List<String> covers = readsItsOwnTables(profile)
                ? List.of()
                : published.shownTo(profile).stream().map(Run::key).toList();
        return new Command.Admit(
                key,
                RunDigest.of(request, billing.files().values()),
                plan.drawsNumbers(),
                time.toEpochMilli(),
                deadlineMillis,
                new AdmittedPlan(request, plan, Explanation.of(billing.planned()), covers).encode(),
                profile,
                published.seenBy(profile));
    }

    private boolean readsItsOwnTables(RunProfile profile) {
        return profile.paths().stream()
                .anyMatch(path -> profile.tables().stream().anyMatch(table -> path.matches(key, table)));
    }

    private static long millisOf(@Nullable String deadline) {
        try {
            return deadline == null ? 0 : Math.max(1, Instant.parse(deadline).toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new ReckonException(USAGE, "the deadline is not an instant like 2027-01-05T06:00:00Z", e);
        }
    }
}
