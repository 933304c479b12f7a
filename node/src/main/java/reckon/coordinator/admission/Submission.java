package reckon.coordinator.admission;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.Unplanned;
import reckon.input.Parallel;
import reckon.input.catalog.AdmittedListing;
import reckon.ledger.Command;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.net.Sha256;
import reckon.plan.Comparisons;
import reckon.plan.Json;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.plan.Trials;
import reckon.plan.night.InputRecord;
import reckon.plan.published.RunProfile;
import reckon.planner.explain.Explanation;
import reckon.sql.index.DrawnFormulas;
import reckon.warehouse.Warehouse;

/**
 * A request to run a pipeline, with its key and deadline checked.
 *
 * @param deadlineMillis since the epoch, or 0 for none
 */
public record Submission(String key, PipelineRequest request, Instant time, long deadlineMillis) {
    private static final int TRIAL_KEY_DIGITS = 12;
    private static final String ANYTHING = "*/*/*.parquet";
    /** No run has this id, so the ledger never takes the plan for current. */
    private static final List<String> SEEN = List.of("");

    static Submission of(String key, PipelineRequest request, Instant now) {
        return new Submission(key, request, now, millisOf(request.deadline()));
    }

    /** For a trial whose key the leader has chosen. No client's ticket has this form. */
    public static String ticketFor(String key, String unique) {
        return key + " " + unique;
    }

    boolean isComparison() {
        return request.dryRun() && key.startsWith(Project.fullName(request.project(), Comparisons.KEY_PREFIX));
    }

    /** A trial has a key of its own, which is the same for the repeats of its submission. */
    static String keyOf(PipelineRequest request, String ticket) {
        String key = request.key();
        if (request.dryRun()) {
            Optional.ofNullable(key).ifPresent(Warehouse::checkKey);
            return ticket.contains(" ")
                    ? ticket.substring(0, ticket.indexOf(' '))
                    : Project.fullName(
                            request.project(),
                            Trials.KEY_PREFIX + Sha256.of(ticket).substring(0, TRIAL_KEY_DIGITS));
        }
        if (key == null) {
            throw new ReckonException(USAGE, "the request needs a `key`");
        }
        Warehouse.checkKey(key);
        return key;
    }

    /**
     * @param published what the plan was shown
     * @param read the ids of the runs whose files it has pinned
     */
    public Command.Admit command(Billing billing, RunProfile profile, PublishedRuns published, List<String> read) {
        StagePlan plan = billing.stages();
        // A night that reads its own earlier tables would list every night before it, and that for good.
        List<String> covers = readsItsOwnTables(profile)
                ? List.of()
                : published.shownTo(profile).stream().map(Run::key).toList();
        Future<String> digest =
                Parallel.start("digest", () -> RunDigest.of(request, InputRecord.filesOf(plan.sources())));
        byte[] encoded = new AdmittedPlan(
                        request,
                        plan,
                        Explanation.of(billing.planned()),
                        covers,
                        DrawnFormulas.ofOutputs(billing.pipeline().steps(), request.timeZone()),
                        billing.plan().revisable(),
                        null)
                .encode();
        return new Command.Admit(
                key,
                Parallel.await(digest),
                plan.drawsNumbers(),
                time.toEpochMilli(),
                deadlineMillis,
                encoded,
                profile,
                published.seenBy(profile, read));
    }

    /**
     * The command for it as an {@link Unplanned} run.
     *
     * @param named the paths that it is known to read
     */
    Command.Admit unplanned(List<String> named, @Nullable AdmittedListing listing) {
        List<String> reads = Stream.concat(named.stream(), Stream.of(ANYTHING)).toList();
        return new Command.Admit(
                key,
                Sha256.of(Json.TEXT.writeValueAsString(
                        List.of(request.sql(), request.variables(), request.timeZone(), request.root()))),
                request.sql().toLowerCase(Locale.ROOT).contains("next_number"),
                time.toEpochMilli(),
                deadlineMillis,
                new Unplanned(request, listing).encode(),
                new RunProfile(false, List.of(), reads, request.replaces()).in(request.project()),
                SEEN);
    }

    Terms terms() {
        Terms terms = Terms.of(Priority.parse(request.priority())).after(request.lastSeen());
        return request.dryRun() ? terms.asTrialAt(time.toEpochMilli(), null) : terms;
    }

    /** The key under which its tables would be found. A trial is compared with every run, that of its key too. */
    @Nullable
    String keyAmong(PublishedRuns published) {
        return !request.dryRun() ? key : published.find(request.key()).isPresent() ? null : request.key();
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
