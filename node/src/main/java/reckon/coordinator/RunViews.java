package reckon.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.Caller;
import reckon.api.NotLeaderException;
import reckon.api.PipelineRequest;
import reckon.api.Route;
import reckon.api.RunDetail;
import reckon.api.RunStatus;
import reckon.coordinator.admission.RunPlanner;
import reckon.coordinator.admission.Submission;
import reckon.coordinator.admission.Ticket;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.commit.Retiring;
import reckon.coordinator.member.Majority;
import reckon.coordinator.query.Audience;
import reckon.coordinator.running.RunRecord;
import reckon.coordinator.running.SchedulerHost;
import reckon.coordinator.running.Timeline;
import reckon.ledger.Announcement;
import reckon.ledger.Command;
import reckon.ledger.Indexes;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.ledger.Refusal;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.Retention;
import reckon.plan.Trials;
import reckon.plan.index.IndexUse;
import reckon.warehouse.TrialOutput;
import reckon.warehouse.Warehouse;

/** Joins what the ledger, the scheduler and the publisher know of a run. */
record RunViews(
        Majority majority,
        Warehouse warehouse,
        String warehouseAddress,
        Publisher publisher,
        SchedulerHost scheduler,
        RunPlanner planner,
        Rationed<Run, Optional<Route.Page>> details) {
    private static final int LARGE_BYTES = 64 << 10;

    /** A small run's detail is slow only on a cold JVM, and would then be stale for much of the run. */
    static boolean isLarge(Optional<Route.Page> detail) {
        return detail.filter(page -> page.content().length > LARGE_BYTES).isPresent();
    }

    /** It is never older than the run's last change in the ledger. Blocks. */
    Optional<Route.Page> detail(Run run) {
        return details.get(run, () -> timelineOf(run, Timeline::detailOf, Timeline::detail));
    }

    /** Blocks. */
    Optional<Route.Page> analysis(Run run) {
        return timelineOf(run, Timeline::analysisOf, Timeline::analysis);
    }

    private Optional<Route.Page> timelineOf(
            Run run, Function<RunDetail, byte[]> remembered, Function<Timeline, byte[]> stored) {
        return scheduler
                .record(run.id())
                .map(RunRecord::detail)
                .map(remembered)
                .or(() -> Timeline.find(warehouse.records(), run).map(stored))
                .filter(json -> json.length > 0)
                .map(json -> new Route.Page("application/json", json));
    }

    /** A run is called published only once the ledger has noted that, so that no later leader takes it back. */
    RunStatus status(Run run, Caller caller) {
        return status(run, publisher.awaitNumbersOf(run), caller);
    }

    /** A commit that only the ledger has could be lost with it, so its client asks again. Blocks for a moment. */
    void requireCommitRecorded(Run run) {
        if (shownState(run, publisher.awaitNumbersOf(run)) != run.state()) {
            throw new NotLeaderException(
                    "the outcome of run '%s' is unknown, since it waits for %s"
                            .formatted(run.key(), awaitedRecord(run)),
                    null);
        }
    }

    private String awaitedRecord(Run run) {
        return "the warehouse to record its "
                + (run.state() == Run.State.FAILED ? "end (" + run.result().error() + ")" : "commit")
                + publisher.problem().map(": "::concat).orElse("");
    }

    /**
     * A commit or a failure is told only once the warehouse has it. The ledger first notes that it is told, so that a later leader which
     * cannot read the logbook does not take it back.
     */
    private Run.State shownState(Run run, boolean isRecorded) {
        if (publisher.withholdsFailureOf(run)) {
            return Run.State.RUNNING;
        }
        String note = "recorded " + run.id();
        if (run.state() != Run.State.COMMITTED
                || majority.read(view -> view.remembered(note)).isPresent()) {
            return run.state();
        }
        if (!isRecorded) {
            return Run.State.RUNNING;
        }
        majority.apply(new Command.Remember(note, ""));
        return Run.State.COMMITTED;
    }

    RunStatus status(Run run, boolean isRecorded, Caller caller) {
        boolean mayQuote = Audience.has(run, caller);
        Run.State state = shownState(run, isRecorded);
        Optional<Terms.Trial> trial = Optional.ofNullable(run.terms().trial());
        Optional<String> damage = majority.read(view -> RunChecks.knownDamageOf(run, view));
        boolean isMissing = publisher.missingRuns().contains(run) || damage.isPresent();
        Optional<SchedulerHost.Progress> progress =
                run.state() == Run.State.RUNNING ? scheduler.progress(run.id()) : Optional.empty();
        RunStatus.Figures figures =
                progress.map(SchedulerHost.Progress::figures).orElseGet(() -> storedFigures(run));
        Optional<String> findings = state == Run.State.FAILED
                ? majority.read(view -> view.run(run.keyOfFindings()))
                        .filter(Run::isTrial)
                        .map(Run::key)
                : Optional.empty();
        SortedMap<String, RunStatus.Numbers> series = new TreeMap<>();
        run.result()
                .drawn()
                .forEach((name, drawn) ->
                        series.put(name, new RunStatus.Numbers(drawn.first(), drawn.last(), drawn.created())));
        return new RunStatus(
                run.key(),
                run.id(),
                isMissing ? "missing" : state.name().toLowerCase(Locale.ROOT),
                run.state().isCommitted() || state == Run.State.TRIED
                        ? 1
                        : progress.map(known -> known.view().progress()).orElse(0.0),
                state == run.state() ? waitingFor(run, state, progress) : awaitedRecord(run),
                isMissing
                        ? damage.orElseGet(() -> missing(run))
                        : mayQuote || state != Run.State.FAILED ? errorOf(run, state) : Audience.WITHHELD,
                state == Run.State.PUBLISHED && run.retention() == Retention.KEPT && !isMissing
                        ? warehouse.locationOf(run.key())
                        : trial.map(Terms.Trial::output)
                                .map(shown -> TrialOutput.placeOf(shown, warehouseAddress, run.id()))
                                .orElse(null),
                Instant.ofEpochMilli(run.admittedAtMillis()).toString(),
                run.deadlineMillis() == 0
                        ? null
                        : Instant.ofEpochMilli(run.deadlineMillis()).toString(),
                progress.or(() -> progressBefore(run))
                        .map(known -> Instant.now()
                                .plusMillis((long) (1000 * known.secondsLeft()))
                                .toString())
                        .orElse(null),
                run.state() == Run.State.COMMITTED ? new TreeMap<>() : series,
                run.rounds(),
                run.logEntries(),
                run.profile().replaces(),
                majority.read(view -> view.publishedBeside(run).replacementOf(run.key()))
                        .orElse(null),
                run.retention() != Retention.KEPT && state != Run.State.VOID,
                state == Run.State.FAILED && wasRefused(run),
                run.terms().priority().text(),
                run.terms().yields(),
                run.isTrial(),
                trial.filter(_ -> !state.isUndecided())
                        .map(ended ->
                                Instant.ofEpochMilli(ended.expiresAtMillis()).toString())
                        .orElse(null),
                findings.orElse(null),
                majority.read(view -> view.publishedBeside(run).indexes().skippedBy(run)),
                majority.read(view -> view.publishedBeside(run).stale().of(run)),
                majority.read(view -> view.publishedBeside(run).stale().madeStaleBy(run)),
                Lists.join(
                        noticeOf(run.isTrial()),
                        warningsOfChecks(figures, findings),
                        mayQuote ? planner.warningsOf(run.key()) : List.of(),
                        unguarded(run),
                        majority.read(view -> RunChecks.lostClaimsOf(run, view).toList())),
                figures);
    }

    private static List<String> warningsOfChecks(RunStatus.Figures figures, Optional<String> findings) {
        return Stream.concat(
                        figures.warningRows().entrySet().stream()
                                .filter(check -> check.getValue() > 0)
                                .map(check -> "The check %s found %s. The table of that name has them."
                                        .formatted(check.getKey(), Plural.of(check.getValue(), "row"))),
                        findings
                                .map("The rows that its checks found are kept for a day: reckon output %s"::formatted)
                                .stream())
                .toList();
    }

    private static List<String> noticeOf(boolean isTrial) {
        return isTrial ? List.of(Trials.NOTICE) : List.of();
    }

    private List<String> unguarded(Run run) {
        IndexUse use = run.profile().indexes();
        return use != null
                        && use.claims().isEmpty()
                        && !use.waivers().again()
                        && !run.result().drawn().isEmpty()
                        && !majority.read(
                                view -> isAdopted(run, view.publishedBeside(run).indexes()))
                ? List.of(
                        "This pipeline draws numbers and declares no unique index, so its next run will be refused. Say what it bills once with CREATE UNIQUE INDEX name ON your_table (your_id).")
                : List.of();
    }

    private static boolean isAdopted(Run run, Indexes indexes) {
        return !indexes.heldBy(run).isEmpty() || !indexes.skippedBy(run).isEmpty();
    }

    /** A queued run ends no earlier than the one at the head of its queue. */
    private Optional<SchedulerHost.Progress> progressBefore(Run run) {
        if (run.state() != Run.State.QUEUED) {
            return Optional.empty();
        }
        return majority.read(view -> view.runBefore(run))
                .flatMap(before ->
                        before.state() == Run.State.RUNNING ? scheduler.progress(before.id()) : progressBefore(before));
    }

    /** Of a run of release 0.5.0 or earlier, only the list of the last refusals tells. */
    private boolean wasRefused(Run run) {
        Refusal refusal =
                new Refusal(run.key(), run.admittedAtMillis(), run.result().error());
        return run.result().refused() || majority.read(view -> view.refusals().contains(refusal));
    }

    private String missing(Run run) {
        return "It was published, but %s or one of its files is gone or damaged. Restore it, or give the run up with `reckon retire %s --forget`."
                .formatted(warehouse.locationOf(run.key()), run.key());
    }

    private static @Nullable String errorOf(Run run, Run.State state) {
        return switch (state) {
            case QUEUED, RUNNING, COMMITTED, PUBLISHED, TRIED -> null;
            case FAILED -> run.result().error();
            case VOID ->
                "An operator made it void after its commit, and it billed nothing. "
                        + run.result().describeKeptNumbers();
        };
    }

    /** It names what holds the run before it up, if that is the warehouse or an operator. */
    private String turnOf(Run queued) {
        String obstacle = majority.read(view -> view.obstacleOf(queued)).orElse("a plan for what is published now");
        return majority.read(view -> view.runBefore(queued))
                .filter(_ -> !majority.read(LedgerView::unpublished).isEmpty())
                .flatMap(publisher::obstacleOf)
                .map(cause -> obstacle + "; " + cause)
                .orElse(obstacle);
    }

    static RunStatus cancelled(Submission submission) {
        return outsideLedger(submission.key(), submission.time(), submission.request(), null);
    }

    static RunStatus cancelled(Announcement submission) {
        return outsideLedger(submission.key(), Instant.ofEpochMilli(submission.submittedAtMillis()), null, null);
    }

    static RunStatus beingPlanned(Ticket ticket) {
        Submission submission = ticket.submission;
        return outsideLedger(submission.key(), submission.time(), submission.request(), ticket.waitingFor());
    }

    /**
     * It has no id.
     *
     * @param request null if only its client has it now
     * @param waitingFor null if it is cancelled
     */
    private static RunStatus outsideLedger(
            String key, Instant time, @Nullable PipelineRequest request, @Nullable String waitingFor) {
        boolean isTrial = request != null && request.dryRun();
        return new RunStatus(
                key,
                "",
                waitingFor == null ? "failed" : "queued",
                0,
                waitingFor,
                waitingFor == null ? LedgerState.CANCELLED : null,
                null,
                time.toString(),
                request == null ? null : request.deadline(),
                null,
                new TreeMap<>(),
                0,
                0,
                request == null ? null : request.replaces(),
                null,
                false,
                false,
                request == null ? "" : request.priority(),
                0,
                isTrial,
                null,
                null,
                List.of(),
                List.of(),
                List.of(),
                noticeOf(isTrial),
                RunStatus.Figures.NONE);
    }

    private RunStatus.Figures storedFigures(Run run) {
        String summary = run.result().summary();
        RunStatus.Figures stored =
                summary.isEmpty() ? RunStatus.Figures.NONE : Json.TEXT.readValue(summary, RunStatus.Figures.class);
        return publisher
                .visibleAtMillis(run.id())
                .map(visible -> stored.withSeconds((visible - run.admittedAtMillis()) / 1000.0))
                .orElse(stored);
    }

    private String retirementOf(Run run) {
        return majority.read(view -> Retiring.readersOf(run, view)).stream()
                .findFirst()
                .map(reader -> "run '" + reader.key() + "', which is reading its files")
                .or(publisher::problem)
                .orElse("the warehouse to delete its files");
    }

    private @Nullable String waitingFor(Run run, Run.State state, Optional<SchedulerHost.Progress> progress) {
        return switch (state) {
            case QUEUED -> turnOf(run);
            case RUNNING ->
                progress.map(known -> known.view().waitingFor())
                        .or(publisher::problem)
                        .or(() -> scheduler.obstacleOf(run.id()))
                        .orElse("the scheduler");
            case COMMITTED -> publisher.obstacleOf(run).orElse("the warehouse");
            case PUBLISHED -> run.retention() == Retention.RETIRING ? retirementOf(run) : null;
            case FAILED, VOID, TRIED -> null;
        };
    }
}
