package reckon.simulator;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import reckon.commit.Finished;
import reckon.commit.Request;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.Project;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.plan.revise.Made;
import reckon.protocol.WorkerInfo;
import reckon.schedule.RunFigures;
import reckon.schedule.StoredWork;
import reckon.schedule.direct.HostedRun;
import reckon.schedule.direct.Inquest;

/** One execution of a {@link Submission}. A scenario says when it finds a better plan. */
final class SimulatedRun implements HostedRun, HostedRun.Review {
    private final SimulatedLeadership leadership;
    private final Submission submission;
    private final Run run;
    private final Execution execution;
    private final StagePlan stages;
    private Optional<byte[]> better = Optional.empty();

    SimulatedRun(SimulatedLeadership leadership, Submission submission, Run run, Execution execution) {
        this.leadership = leadership;
        this.submission = submission;
        this.run = run;
        this.execution = execution;
        submission.noteLastNumber(
                run.id(), execution.number(), execution.series().getOrDefault(submission.tasks.series, 0L));
        stages = submission.begin(run.id(), execution);
    }

    void findBetter(UnaryOperator<StagePlan> change) {
        better = Optional.of(submission.encode(change.apply(stages), null));
    }

    @Override
    public StagePlan stages() {
        return stages;
    }

    @Override
    public RunSettings settings() {
        return new RunSettings(
                run.id(),
                leadership.input(),
                leadership.input(),
                "UTC",
                execution.series(),
                execution.number(),
                Project.NONE,
                execution.restarts() == 0);
    }

    @Override
    public StoredWork storedWork() {
        return leadership.storedWork(run.id() + "." + execution.number());
    }

    @Override
    public Optional<Review> review() {
        return Optional.<Review>of(this).filter(_ -> inquest().isEmpty());
    }

    @Override
    public Optional<byte[]> found() {
        return better;
    }

    @Override
    public boolean look(Made made, Supplier<List<WorkerInfo>> alive) {
        return false;
    }

    @Override
    public int checks() {
        return submission.checks;
    }

    @Override
    public Optional<Inquest> inquest() {
        return submission.inquestOf(execution);
    }

    /** The same stages stand for the checks. */
    @Override
    public void planChecks(Inquest inquest, Consumer<Optional<byte[]>> then) {
        leadership.later(() -> then.accept(Optional.of(submission.encode(stages, inquest))));
    }

    @Override
    public void scanned(List<TaskReport> reports) {}

    @Override
    public void commit(List<TaskReport> reports, RunFigures figures) {
        submission.figures = figures;
        submission.timeline = leadership.timeline(run.id());
        submission.reusedTasks = leadership.reusedTasks(run.id());
        var finished = new Finished(
                run,
                execution,
                submission.revisions,
                reports.stream().flatMap(report -> report.drawn().stream()).toList(),
                "{}",
                new Request.Errand<>(() -> reports.stream()
                        .flatMap(report -> report.files().stream())
                        .toList()),
                new Request.Errand<>(Optional::empty));
        leadership.commit.call((machine, now) -> machine.commit(finished, now));
    }

    @Override
    public Optional<String> commitWaitsFor() {
        return Optional.empty();
    }
}
