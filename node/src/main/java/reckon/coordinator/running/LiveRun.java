package reckon.coordinator.running;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.commit.Decisions;
import reckon.coordinator.records.ActiveRun;
import reckon.coordinator.records.AdmittedPlan;
import reckon.input.Parallel;
import reckon.plan.Lists;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.planner.revise.BareChecks;
import reckon.planner.revise.ChecksAlone;
import reckon.planner.revise.Revisable;
import reckon.schedule.RunFigures;
import reckon.schedule.Scheduler;
import reckon.schedule.StoredWork;
import reckon.schedule.direct.HostedRun;
import reckon.schedule.direct.Inquest;
import reckon.sql.bind.Checks;
import reckon.sql.database.Types;
import reckon.sql.index.KeyOrigins;
import reckon.sql.script.Script;

/** Does for one execution what its director decides. The scheduler's thread calls it, and planning is done on another. */
final class LiveRun implements HostedRun {
    private static final Logger LOG = LoggerFactory.getLogger(LiveRun.class);

    private final ActiveRun active;
    private final Decisions decisions;
    private final Measuring measuring;
    private final Executor schedulersThread;
    private final Optional<Revising> revising;

    /** @param afterSearch runs on any thread when a search for a better plan has ended */
    LiveRun(
            ActiveRun active,
            Decisions decisions,
            Measuring measuring,
            Executor schedulersThread,
            Runnable afterSearch) {
        this.active = active;
        this.decisions = decisions;
        this.measuring = measuring;
        this.schedulersThread = schedulersThread;
        revising = Optional.of(active.plan())
                .filter(plan -> plan.revisable().mayChange())
                .map(plan -> new Revising(active.run().id(), plan, afterSearch));
    }

    ActiveRun active() {
        return active;
    }

    Optional<RunRecord> recordIn(Scheduler scheduler, long nowMillis) {
        String runId = active.run().id();
        return scheduler
                .view(runId)
                .map(view -> new RunRecord(
                        active.plan().explanation(),
                        active.plan().revisable().revisions(),
                        revising.map(Revising::passedOver).orElse(List.of()),
                        scheduler.made(runId).orElse(null),
                        active.run().admittedAtMillis(),
                        nowMillis,
                        view,
                        scheduler.timeline(runId)));
    }

    @Override
    public StagePlan stages() {
        return active.stages();
    }

    @Override
    public RunSettings settings() {
        return active.settings();
    }

    @Override
    public StoredWork storedWork() {
        // A run that is made again is held to its record, so it reads its input.
        return active.run().state().isCommitted()
                ? StoredWork.NONE
                : new ShelvedRun(active, decisions.scratch(), schedulersThread);
    }

    @Override
    public Optional<Review> review() {
        return revising.map(Review.class::cast);
    }

    @Override
    public int checks() {
        return active.plan().revisable().checks();
    }

    @Override
    public Optional<Inquest> inquest() {
        return Optional.ofNullable(active.plan().inquest());
    }

    @Override
    public void planChecks(Inquest inquest, Consumer<Optional<byte[]>> then) {
        AdmittedPlan plan = active.plan();
        var _ = Parallel.start(
                        "inquest",
                        () -> checksOf(plan, inquest)
                                .map(next -> plan.revised(next, inquest).encode()))
                .exceptionally(failure -> {
                    LOG.warn(
                            "The checks of run {} could not be planned alone",
                            active.run().id(),
                            failure);
                    return Optional.empty();
                })
                .thenAccept(next -> schedulersThread.execute(() -> then.accept(next)));
    }

    /** Empty if there are no rows that it could keep. */
    private Optional<Revisable.Plan> checksOf(AdmittedPlan plan, Inquest inquest) {
        List<Source> sources = plan.stages().sources();
        if (!inquest.keepsRows()) {
            return Optional.of(ChecksAlone.plan(plan.revisable(), sources, inquest.trying()));
        }
        var bare = new BareChecks(Checks.bareLinesIn(inquest.error())::contains, Types::fieldNames);
        return Optional.of(ChecksAlone.planRowsOf(
                        checksIn(inquest.error()),
                        bare,
                        (steps, name) -> new KeyOrigins(steps).picksByChance(name),
                        plan.revisable(),
                        sources))
                .filter(rows -> !rows.planned().plan().tables().isEmpty());
    }

    @Override
    public boolean hasRowsToKeep(String error) {
        return !checksIn(error).isEmpty() || !Checks.bareLinesIn(error).isEmpty();
    }

    private List<String> checksIn(String error) {
        return Lists.filter(
                Script.namedChecks(active.plan().request().sql(), false), name -> Checks.names(error, name));
    }

    @Override
    public void keepRows(List<TaskReport> reports, Runnable then) {
        decisions.keepFindings(active, reports, () -> schedulersThread.execute(then));
    }

    @Override
    public void scanned(List<TaskReport> reports) {
        decisions.scanned(active, reports);
    }

    @Override
    public void commit(List<TaskReport> reports, RunFigures figures) {
        decisions.commit(active, reports, figures);
        measuring.finished(active.plan().explanation(), figures);
    }

    @Override
    public Optional<String> commitWaitsFor() {
        // Whoever mends the night need not wait for the rows.
        return inquest()
                .filter(Inquest::keepsRows)
                .map(failed -> "the rows of its failed checks to be kept, unless it is cancelled. " + failed.error())
                .or(() -> decisions.waitingFor(active.run().id()));
    }
}
