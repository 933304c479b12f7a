package reckon.schedule.direct;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.ledger.Command;
import reckon.ledger.Item;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.WorkerInfo;
import reckon.schedule.Effects;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.Scheduler;
import reckon.schedule.WorkerView;
import reckon.schedule.direct.Executions.Started;

/** What follows from the scheduler's news of an execution: a round, the commit, another execution, or the run's failure. */
final class Sequels<R extends HostedRun> implements Effects {
    private final Host<R> host;
    private final long term;
    private final Executions<R> executions;
    private final Supplier<Scheduler> scheduler;

    Sequels(Host<R> host, long term, Executions<R> executions, Supplier<Scheduler> scheduler) {
        this.host = host;
        this.term = term;
        this.executions = executions;
        this.scheduler = scheduler;
    }

    @Override
    public void propose(String runId, int number, int round, List<RoundItem> items) {
        if (executions.going(runId, number).isPresent()) {
            List<Item> proposed =
                    Lists.map(items, item -> new Item(item.name(), item.digest(), item.choice(), List.of()));
            host.insist(new Command.Agree(runId, term, number, proposed, List.of()), reply -> {
                if (reply instanceof Reply.Verdicts(List<Reply.Verdict> verdicts)) {
                    decide(runId, number, items, verdicts);
                }
            });
        }
    }

    private void decide(String runId, int number, List<RoundItem> items, List<Reply.Verdict> verdicts) {
        if (verdicts.contains(Reply.Verdict.CONFLICT)) {
            log(new Command.Restart(runId, term, number));
            return;
        }
        List<String> accepted = new ArrayList<>();
        List<String> rejected = new ArrayList<>();
        for (int i = 0; i < items.size(); i++) {
            (verdicts.get(i) == Reply.Verdict.ACCEPTED ? accepted : rejected)
                    .add(items.get(i).name());
        }
        scheduler.get().decided(runId, number, accepted, rejected, host.nowMillis());
    }

    @Override
    public void scanned(String runId, int number, List<TaskReport> reports) {
        executions.going(runId, number).ifPresent(execution -> execution.hosted.scanned(reports));
    }

    @Override
    public void finished(String runId, int number, List<TaskReport> reports, RunFigures figures) {
        executions.going(runId, number).ifPresent(execution -> {
            execution.review = null;
            execution
                    .hosted
                    .inquest()
                    .ifPresentOrElse(
                            inquest -> {
                                if (inquest.keepsRows()) {
                                    execution.hosted.keepRows(
                                            reports,
                                            () -> executions
                                                    .going(runId, number)
                                                    .ifPresent(_ -> pursue(execution, inquest)));
                                } else {
                                    pursue(execution, inquest.after("", false));
                                }
                            },
                            () -> execution.hosted.commit(reports, figures));
        });
    }

    @Override
    public void failed(String runId, int number, ReckonException.Kind kind, String cause) {
        executions.going(runId, number).ifPresent(execution -> {
            R run = execution.hosted;
            boolean isReport = kind == ReckonException.Kind.FINDINGS;
            if (isReport || kind == ReckonException.Kind.DATA) {
                pursue(
                        execution,
                        run.inquest()
                                .map(inquest -> inquest.after(cause, isReport))
                                .orElseGet(() -> Inquest.into(cause, isReport, run.checks())));
            } else if (kind == ReckonException.Kind.MEMORY && execution.review != null) {
                execution.shortage = new ReckonException(kind, cause);
            } else {
                executions.fail(runId, number, new ReckonException(kind, cause));
            }
        });
    }

    private void pursue(Started<R> execution, Inquest inquest) {
        String runId = execution.run.id();
        Runnable fail = () -> executions.failWith(runId, execution.number, inquest.failure());
        boolean mayKeepRows = !inquest.keepsRows() && execution.hosted.hasRowsToKeep(inquest.error());
        if ((inquest.isOver() && !mayKeepRows) || execution.run.state().isCommitted()) {
            fail.run();
            return;
        }
        execution.review = null;
        execution.hosted.planChecks(inquest.isOver() ? inquest.keepingRows() : inquest, plan -> {
            if (executions.going(runId, execution.number).isPresent()) {
                plan.ifPresentOrElse(next -> log(new Command.Revise(runId, term, execution.number, next)), fail);
            }
        });
    }

    /** An execution is halted before its successor is logged, so that it cannot also be committed. */
    void review(Started<R> execution) {
        HostedRun.Review review = execution.review;
        if (review == null) {
            return;
        }
        String runId = execution.run.id();
        Optional<byte[]> better = review.found();
        if (better.isPresent()) {
            execution.review = null;
            if (!executions.isFailing(runId) && scheduler.get().halt(runId, execution.number, host.nowMillis())) {
                log(new Command.Revise(runId, term, execution.number, better.get()));
            }
        } else if (scheduler
                        .get()
                        .made(runId)
                        .filter(made -> !review.look(made, this::aliveWorkers))
                        .isPresent()
                && execution.shortage != null) {
            executions.fail(runId, execution.number, execution.shortage);
        }
    }

    private List<WorkerInfo> aliveWorkers() {
        return Lists.map(Lists.filter(scheduler.get().workers(), WorkerView::alive), WorkerView::worker);
    }

    @Override
    public void restart(String runId, int number, String cause) {
        host.note("Run " + runId + " starts again: " + cause);
        executions.going(runId, number).ifPresent(_ -> log(new Command.Restart(runId, term, number)));
    }

    @Override
    public boolean isRunning(String runId) {
        return host.read(Director::openRuns).stream()
                .anyMatch(run -> run.id().equals(runId) && run.state() != Run.State.QUEUED);
    }

    private void log(Command.Step step) {
        host.insist(step, _ -> {});
    }

    @Override
    public void send(String address, Message message) {
        host.send(address, message);
    }

    @Override
    public byte[] seal(String run, byte[] work) {
        return host.seal(run, work);
    }

    @Override
    public void handOver(String reason) {
        host.handOver(reason);
    }

    @Override
    public void lost(WorkerInfo worker) {
        host.lost(worker);
    }

    @Override
    public void note(String text) {
        host.note(text);
    }
}
