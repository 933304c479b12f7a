package reckon.coordinator.commit;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.PipelineRequest;
import reckon.api.RunStatus;
import reckon.coordinator.Majority;
import reckon.coordinator.admission.Holds;
import reckon.coordinator.admission.InputVersions;
import reckon.coordinator.running.ActiveRun;
import reckon.input.Parallel;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.ledger.SeriesTally;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.plan.night.Scanned;
import reckon.raft.Outcome;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.task.TableFiles;
import reckon.warehouse.Staging;

/** Records in the ledger what one term's leader decides of its runs. Nothing here blocks its caller. */
public final class Decisions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Decisions.class);
    private static final Duration RETRY = Duration.ofMillis(100);
    /** A run whose files keep vanishing fails in this execution, or a later one. */
    private static final int LAST_EXECUTION = 2;

    private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(90);

    private final Majority majority;
    private final Publisher publisher;
    private final long term;
    private final Path scratch;
    private final Function<PipelineRequest, InputVersions> versions;
    private final EarlyRecords early = new EarlyRecords();
    private volatile boolean closed;

    public Decisions(
            Majority majority,
            Publisher publisher,
            long term,
            Path scratch,
            Function<PipelineRequest, InputVersions> versions) {
        this.versions = versions;
        this.majority = majority;
        this.publisher = publisher;
        this.term = term;
        this.scratch = scratch;
    }

    public void agree(ActiveRun active, List<RoundItem> items, Consumer<List<Reply.Verdict>> onVerdicts) {
        Command.Step round = new Command.Agree(
                active.run().id(),
                term,
                active.execution().number(),
                items.stream().map(ActiveRun::toLedger).toList(),
                List.of());
        insist(round, reply -> {
            if (reply instanceof Reply.Verdicts verdicts) {
                onVerdicts.accept(verdicts.verdicts());
            }
        });
    }

    public void restart(ActiveRun active) {
        insist(new Command.Restart(active.run().id(), term, active.execution().number()), _ -> {});
    }

    public void fail(String runId, String error, RunStatus.Figures figures) {
        LOG.warn("Run {} fails: {}", runId, error);
        insist(new Command.Fail(runId, term, error, Json.TEXT.writeValueAsString(figures)), _ -> {});
    }

    public void scanned(ActiveRun active, List<TaskReport> reports) {
        List<Scanned> scans = InputVersions.scansOf(reports);
        early.begin(
                active.run().id(),
                scans,
                () -> versions.apply(active.plan().request()).recordOf(active, scans));
    }

    public void commit(ActiveRun active, List<TaskReport> reports, RunFigures work) {
        String runId = active.run().id();
        Thread.ofPlatform().name("commit").daemon().start(() -> {
            try {
                long startMillis = System.currentTimeMillis();
                List<TaskReport.OutputFile> files = patiently(active, () -> filesOf(active, reports));
                var looking = Parallel.start("confirm", () -> publisher.confirm(runId, files));
                Command.Publish publish = publication(active, reports, files, work);
                // The record of the input may have taken long, and then the files are looked for again.
                Parallel.await(looking)
                        .flatMap(missing ->
                                publisher.isFresh(runId) ? Optional.of(missing) : publisher.confirm(runId, files))
                        .ifPresent(missing -> {
                            LOG.info(
                                    "Run {}: recording its input and looking for its {} files took {} ms",
                                    runId,
                                    files.size(),
                                    System.currentTimeMillis() - startMillis);
                            conclude(active, publish, missing, work);
                        });
            } catch (RuntimeException e) {
                fail(
                        runId,
                        e instanceof ReckonException known ? known.getMessage() : e.toString(),
                        active.figures(work));
            }
        });
    }

    private void conclude(
            ActiveRun active, Command.Publish publish, List<TaskReport.OutputFile> missing, RunFigures work) {
        String runId = active.run().id();
        if (missing.isEmpty()) {
            CommitDeadline deadline = active.run().state().isCommitted()
                    ? CommitDeadline.NONE
                    : new CommitDeadline(active.run().deadlineMillis(), InstantSource.system());
            insist(publish, deadline, reply -> {
                if (reply instanceof Reply.Refused refused) {
                    fail(runId, refused.message(), active.figures(work));
                }
            });
        } else if (active.execution().number() < LAST_EXECUTION) {
            LOG.warn("Run {} starts again: {}", runId, LostFiles.describe(missing));
            restart(active);
        } else {
            fail(
                    runId,
                    LostFiles.describe(missing) + ". Check that every worker writes to the cluster's warehouse.",
                    active.figures(work));
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private List<TaskReport.OutputFile> filesOf(ActiveRun active, List<TaskReport> reports) {
        List<TaskReport.OutputFile> files = new ArrayList<>();
        reports.forEach(report -> files.addAll(report.files()));
        for (StagePlan.Table table : active.plan().stages().tables()) {
            if (files.stream().noneMatch(file -> file.table().equals(table.name()))) {
                try (Staging.File empty =
                        Staging.open(active.settings(), scratch).create(table.name(), "empty", 0)) {
                    TableFiles.writeEmpty(table, empty.path());
                    files.add(empty.finish(0));
                }
            }
        }
        return files;
    }

    private Command.Publish publication(
            ActiveRun active, List<TaskReport> reports, List<TaskReport.OutputFile> files, RunFigures work) {
        var drawn = SeriesTally.count(
                reports.stream().flatMap(report -> report.drawn().stream()).toList());
        String summary = Json.TEXT.writeValueAsString(active.figures(work));
        return new Command.Publish(
                active.run().id(),
                term,
                active.execution().number(),
                active.execution().series(),
                drawn,
                files,
                summary,
                patiently(active, () -> versions.apply(active.plan().request()).keep(active, reports, early)));
    }

    /** All the work is done, so it is worth waiting for a store or a machine that is away. */
    private <T extends @Nullable Object> T patiently(ActiveRun active, Supplier<T> work) {
        long giveUp = System.nanoTime() + LONGEST_OUTAGE.toNanos();
        for (int tries = 1; ; tries++) {
            try {
                return publisher.writing(work);
            } catch (ReckonException e) {
                boolean isHeld = Holds.willPass(e) || publisher.problem().isPresent();
                if (!e.kind().isTransient()
                        || closed
                        || majority.read(view -> view.execution(active.run().id()))
                                .isEmpty()
                        || (!isHeld && System.nanoTime() - giveUp > 0)) {
                    throw e;
                }
                if (tries == 1) {
                    LOG.warn("A commit waits: {}", e.getMessage());
                }
                LockSupport.parkNanos(RETRY.toNanos());
            }
        }
    }

    private void insist(Command.Step command, Consumer<Reply> onReply) {
        insist(command, CommitDeadline.NONE, onReply);
    }

    /**
     * Every step can be repeated, and the ledger refuses it in any later term.
     *
     * @param deadline past it the step is given up, and the scheduler's host fails the run
     */
    private void insist(Command.Step command, CommitDeadline deadline, Consumer<Reply> onReply) {
        if (closed || deadline.isPast()) {
            return;
        }
        var _ = deadline.submit(command, majority::submit).thenAccept(outcome -> {
            if (outcome instanceof Outcome.Applied applied) {
                onReply.accept(applied.reply());
            } else if (outcome instanceof Outcome.Rejected refused) {
                fail(command.runId(), refused.reason(), RunStatus.Figures.NONE);
            } else {
                CompletableFuture.delayedExecutor(RETRY.toMillis(), TimeUnit.MILLISECONDS)
                        .execute(() -> insist(command, deadline, onReply));
            }
        });
    }
}
