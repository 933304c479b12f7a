package reckon.coordinator.commit;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.PipelineRequest;
import reckon.api.RunStatus;
import reckon.commit.Finished;
import reckon.commit.Request;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.ActiveRun;
import reckon.coordinator.records.EarlyRecords;
import reckon.coordinator.records.InputVersions;
import reckon.input.Parallel;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.Scanned;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.schedule.RunFigures;
import reckon.task.TableFiles;
import reckon.warehouse.Staging;
import reckon.warehouse.TrialOutput;

/** Puts what the scheduler has to say of a run into the terms of the commit's state machine. Nothing here blocks its caller. */
public final class Decisions {
    private static final Logger LOG = LoggerFactory.getLogger(Decisions.class);

    private final Majority majority;
    private final long term;
    private final CommitHost host;

    private final FailedPlans failedPlans;
    private final Path scratch;
    private final Function<PipelineRequest, InputVersions> versions;
    private final EarlyRecords early = new EarlyRecords();
    private final HeldCommits held = new HeldCommits(System::currentTimeMillis, Duration.ofSeconds(1));

    public Decisions(
            Majority majority,
            long term,
            Publisher publisher,
            Path scratch,
            Function<PipelineRequest, InputVersions> versions) {
        this.majority = majority;
        this.term = term;
        host = publisher.host();
        failedPlans = publisher.failedPlans();
        this.versions = versions;

        this.scratch = scratch;
    }

    /** A local folder for small files. */
    public Path scratch() {
        return scratch;
    }

    public void fail(String runId, int execution, String error, RunStatus.Figures figures) {
        failedPlans.note(runId);
        host.post((machine, now) -> machine.fail(runId, execution, error, Json.TEXT.writeValueAsString(figures), now));
    }

    public void scanned(ActiveRun active, List<TaskReport> reports) {
        List<Scanned> scans = InputVersions.scansOf(reports);
        early.begin(
                active.run().id(),
                scans,
                () -> versions.apply(active.plan().request()).recordOf(active, scans));
    }

    public void commit(ActiveRun active, List<TaskReport> reports, RunFigures work) {
        host.post((machine, now) -> machine.commit(
                new Finished(
                        active.run(),
                        active.execution(),
                        active.plan().revisable().revisions().size(),
                        reports.stream()
                                .flatMap(report -> report.drawn().stream())
                                .map(drawn -> drawn.in(active.run().profile().project()))
                                .toList(),
                        Json.TEXT.writeValueAsString(active.figures(work, reports)),
                        errand(active, () -> filesOf(active, reports)),
                        errand(
                                active,
                                () -> Optional.ofNullable(
                                        versions.apply(active.plan().request()).keep(active, reports, early)))),
                now));
    }

    /**
     * Gives the files to a trial of their own, since the staging of a failed run is deleted. So is that of a trial which the ledger
     * does not know, so the ledger comes first.
     *
     * @param then runs on any thread, whether or not they could be kept
     */
    public void keepFindings(ActiveRun active, List<TaskReport> reports, Runnable then) {
        insist(new Command.KeepFindings(active.run().id(), term, System.currentTimeMillis()), reply -> {
            var _ = Parallel.start("findings", () -> {
                        if (reply instanceof Reply.Changed(Run trial)) {
                            TrialOutput output = TrialOutput.of(active.warehouse(), trial.id());
                            output.keep(
                                    TrialOutput.ACCOUNT,
                                    InputVersions.accountOf(active.run(), active.plan(), reports)
                                            .encode());
                            var _ = output.showCopiesOf(filesOf(active, reports));
                        }
                        return reply;
                    })
                    .whenCompleteAsync(
                            (_, failure) -> {
                                if (failure != null && reply instanceof Reply.Changed(Run trial)) {
                                    LOG.warn(
                                            "The rows of the checks of run {} could not be kept",
                                            active.run().key(),
                                            failure);
                                    majority.apply(new Command.Expire(trial.id()));
                                }
                            },
                            Thread::startVirtualThread)
                    .whenComplete((_, _) -> then.run());
        });
    }

    /** What holds up the run's commit. */
    public Optional<String> waitingFor(String runId) {
        return held.waitingFor(runId);
    }

    public void forget(String runId) {
        held.forget(runId);
    }

    private <T> Request.Errand<T> errand(ActiveRun active, Supplier<T> work) {
        return new Request.Errand<>(() -> held.attempt(active.run().id(), active.hasDeadline(), work));
    }

    private List<TaskReport.OutputFile> filesOf(ActiveRun active, List<TaskReport> reports) {
        List<TaskReport.OutputFile> files = new ArrayList<>();
        reports.forEach(report -> files.addAll(report.files()));
        for (StagePlan.Table table : active.plan().stages().tables()) {
            if (files.stream().noneMatch(file -> file.table().equals(table.name()))) {
                try (Staging.File empty =
                        Staging.open(active.settings(), scratch).create(table.name(), "empty", 0)) {
                    TableFiles.writeEmpty(active.run().id(), table, empty.path());
                    files.add(empty.finish(0));
                }
            }
        }
        return files;
    }

    public void insist(Command.Step step, Consumer<Reply> onReply) {
        host.post((machine, now) -> machine.insist(step, now).whenDone(onReply, _ -> {}));
    }
}
