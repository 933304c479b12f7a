package reckon.coordinator.admission;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.checkpoint.PlanNotes;
import reckon.coordinator.member.Laps;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.ComparedRuns;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.planning.RequestPlanner;
import reckon.coordinator.records.InputVersions;
import reckon.input.delivery.Delivery;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.index.Amendment;
import reckon.plan.published.RunProfile;
import reckon.schedule.WorkerView;
import reckon.warehouse.Warehouse;
import reckon.work.Shelf;

/** Makes the ledger's command for a submission, from a plan for the runs that are visible now. Its methods block. */
public final class RunPlanner {
    /** @param scene sets what its run is shown */
    public record Adoption(String index, Consumer<PublishedView> scene) {}

    record Planned(Command.Admit admit, Repeats repeats) {}

    /** By their keys, the runs that are building claims for a request. */
    public final Map<String, Adoption> awaitedAdoptions = new ConcurrentHashMap<>();

    private final Majority majority;
    private final Warehouse warehouse;
    private final String warehouseAddress;
    private final RequestPlanner requests;
    private final Map<String, List<String>> warnings = new ConcurrentHashMap<>();

    public RunPlanner(Majority majority, Warehouse warehouse, String warehouseAddress, RequestPlanner requests) {
        this.majority = majority;
        this.warehouse = warehouse;
        this.warehouseAddress = warehouseAddress;
        this.requests = requests;
    }

    public RequestPlanner requests() {
        return requests;
    }

    /** What this leader has found while it admitted the key. */
    public List<String> warningsOf(String key) {
        return warnings.getOrDefault(key, List.of());
    }

    Planned plan(Ticket ticket) {
        return plan(ticket, null, false).orElseThrow();
    }

    /** A trial does not wait. */
    Command.Admit planOrWait(Ticket ticket) {
        Submission submission = ticket.submission;
        return plan(ticket, null, !submission.request().dryRun())
                .map(Planned::admit)
                .orElseGet(() -> submission.unplanned(
                        Awaited.publishedPathsOf(submission), requests.list(submission.request(), submission.time())));
    }

    /**
     * Plans a queued run for what is visible now.
     *
     * @param pinned its input, unless an earlier release has admitted it without one
     */
    Command.Admit planAgain(Submission submission, @Nullable PinnedInput pinned) {
        try {
            return plan(new Ticket("", submission, ""), pinned, false)
                    .orElseThrow()
                    .admit();
        } catch (ReckonException e) {
            if (pinned != null) {
                pinned.requireHoldersAmong(requests.scheduler().workers().stream()
                        .filter(WorkerView::alive)
                        .map(view -> view.worker().machine())
                        .collect(toSet()));
            }
            throw e;
        }
    }

    /**
     * Empty if it waits for an open run. Retiring a run or forgetting its claims can take files away under the plan, which is
     * no fault of the request, so it is then planned again.
     */
    private Optional<Planned> plan(Ticket ticket, @Nullable PinnedInput pinned, boolean mayWait) {
        Submission submission = ticket.submission;
        while (true) {
            List<Amendment.Batch> amendments = majority.read(LedgerView::amendments);
            PublishedRuns published = requests.visibleRuns(submission.request().project());
            PublishedView view = viewOf(submission, published);
            try {
                return Optional.of(planOnce(ticket, pinned, published, view));
            } catch (ReckonException e) {
                if (mayWait && new Awaited(majority, published, view).explains(e, submission)) {
                    return Optional.empty();
                }
                if (retired(requests.visibleRuns(submission.request().project())) == retired(published)
                        && amendments.equals(majority.read(LedgerView::amendments))) {
                    throw e;
                }
            }
        }
    }

    private PublishedView viewOf(Submission submission, PublishedRuns published) {
        PublishedView view = new PublishedView(
                published,
                warehouse,
                submission.keyAmong(published),
                submission.request().replaces());
        Optional.ofNullable(awaitedAdoptions.get(submission.key())).ifPresent(own -> own.scene.accept(view));
        if (submission.isComparison()) {
            view.compare(new ComparedRuns(majority, warehouse, warehouseAddress));
        }
        return view;
    }

    private static long retired(PublishedRuns published) {
        return published.all().stream()
                .filter(run -> run.retention() != Retention.KEPT)
                .count();
    }

    private Planned planOnce(Ticket ticket, @Nullable PinnedInput pinned, PublishedRuns published, PublishedView view) {
        Submission submission = ticket.submission;
        Laps laps = ticket.laps;
        PipelineRequest request = submission.request();
        Billing billing = requests.with(
                request,
                submission.time(),
                view,
                pinned == null ? _ -> {} : pinned::narrow,
                laps,
                planning -> billingOf(submission, planning));
        if (pinned != null) {
            pinned.requireUnchangedIn(billing.stages().sources());
        }
        InputVersions versions = requests.versionsOf(request);
        laps.time(
                "writers",
                () -> new Delivery(versions.input(), request.expect())
                        .awaitWriters(billing.stages().sources(), ticket::waitFor));
        Repeats repeats = new Repeats(majority, warehouse, versions, billing);
        RunProfile asked = repeats.profileOf(submission);
        RunProfile profile = buildsClaims(submission.key()) ? asked.buildingClaims() : asked;
        if (request.dryRun()) {
            Optional.of(TrialWarnings.of(profile, published))
                    .filter(found -> !found.isEmpty())
                    .ifPresent(found -> warnings.put(submission.key(), found));
        }
        return new Planned(
                laps.time("encoding", () -> submission.command(billing, profile, published, view.opened())), repeats);
    }

    /** A key whose last run has failed or lost its turn is planned so that it finds that run's stored work. */
    private Billing billingOf(Submission submission, Planning planning) {
        PipelineRequest request = submission.request();
        var fresh = new Billing(request, planning);
        if (majority.read(view -> view.run(submission.key()))
                .filter(run -> run.state() == Run.State.FAILED || run.state() == Run.State.QUEUED)
                .isEmpty()) {
            return fresh;
        }
        Shelf shelf = requests.cluster().shelfOf(request);
        return PlanNotes.find(shelf, submission.key())
                .map(notes -> notes.orBetterThan(
                        fresh.plan(),
                        shelf,
                        request.root(),
                        planning.pipeline(),
                        planning.statistics(),
                        planning.options()))
                .map(plan -> new Billing(request, planning.pipeline(), plan))
                .orElse(fresh);
    }

    /** The ledger knows of a run that an earlier leader has submitted. */
    private boolean buildsClaims(String key) {
        return awaitedAdoptions.containsKey(key)
                || majority.read(view -> view.unfailedRun(key))
                        .filter(Run::buildsClaims)
                        .isPresent();
    }
}
