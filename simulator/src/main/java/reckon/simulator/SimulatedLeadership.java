package reckon.simulator;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.commit.Committer;
import reckon.commit.Finished;
import reckon.commit.Request;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.Item;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.schedule.Effects;
import reckon.schedule.NotedStandstills;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.RunRequest;
import reckon.schedule.RunView;
import reckon.schedule.Scheduler;
import reckon.schedule.Standstill;

/** Hosts one term's real {@link Scheduler}, and hands what it decides to the real commit. */
final class SimulatedLeadership implements Effects, NotedStandstills.Host {
    final long term;
    final SimulatedCommitHost commit;

    private final Simulation simulation;
    private final SimulatedCoordinator node;
    private final Scheduler scheduler;
    private final NotedStandstills standstills = new NotedStandstills(this);
    private final Set<String> started = new LinkedHashSet<>();

    SimulatedLeadership(Simulation simulation, SimulatedCoordinator node, long term) {
        this.simulation = simulation;
        this.node = node;
        this.term = term;
        scheduler = new Scheduler(node.address, term, simulation.model.topology(), now(), this);
        commit = new SimulatedCommitHost(simulation, node, term, () -> node.after(0, this::followLedger));
        node.after(1, this::lookAtStandstills);
    }

    private void lookAtStandstills() {
        if (!node.leadsIn(term)) {
            return;
        }
        LedgerView ledger = simulation.consensus.viewOf(term);
        for (Run run : ledger.undecided()) {
            if (run.state() == Run.State.RUNNING && run.deadlineMillis() == 0) {
                long notedMillis = ledger.execution(run.id()).orElseThrow().stillSinceMillis();
                standstills.look(run.id(), notedMillis, scheduler.movedMillis(run.id()), now());
            }
        }
        node.after(1, this::lookAtStandstills);
    }

    @Override
    public void noteStandstill(String runId, long sinceMillis) {
        insist(new Command.StandStill(runId, term, sinceMillis), _ -> {});
    }

    @Override
    public void giveUp(String runId) {
        String cause =
                Standstill.gaveUp(scheduler.view(runId).map(RunView::waitingFor).orElse("the warehouse"));
        commit.call((machine, now) -> machine.fail(runId, Command.Fail.ANY_EXECUTION, cause, "{}", now));
    }

    void schedule(Consumer<Scheduler> call) {
        long start = simulation.stopwatchNanos.getAsLong();
        call.accept(scheduler);
        simulation.schedulerNanos += simulation.stopwatchNanos.getAsLong() - start;
    }

    void ledgerChanged() {
        commit.call(Committer::ledgerChanged);
        followLedger();
    }

    private void followLedger() {
        if (!node.leadsIn(term)) {
            return;
        }
        LedgerView ledger = simulation.consensus.viewOf(term);
        List<Run> open = Stream.concat(ledger.remaking().stream(), ledger.undecided().stream())
                .filter(run -> run.state() != Run.State.QUEUED)
                .toList();
        for (String runId : List.copyOf(started)) {
            if (open.stream().noneMatch(run -> run.id().equals(runId))) {
                started.remove(runId);
                schedule(own -> own.end(runId, now()));
            }
        }
        if (commit.status.isInStep()) {
            open.forEach(run -> start(run, ledger.execution(run.id()).orElseThrow()));
        }
    }

    private void start(Run run, Execution execution) {
        Submission submission = simulation.running(run);
        submission.noteLastNumber(
                run.id(), execution.number(), execution.series().getOrDefault(submission.tasks.series, 0L));
        List<RoundItem> agreed = execution.agreed().values().stream()
                .map(item -> new RoundItem(item.name(), item.digest(), item.choice()))
                .toList();
        var settings = new RunSettings(run.id(), "", "", "UTC", execution.series(), execution.number());
        started.add(run.id());
        var request = new RunRequest(
                submission.begin(run.id(), execution),
                settings,
                agreed,
                run.deadlineMillis() != 0,
                run.priorityForSlots());
        schedule(own -> own.start(request, now()));
    }

    /** Does nothing unless the submission is running. */
    void revise(Submission submission, UnaryOperator<StagePlan> change) {
        LedgerView ledger = simulation.consensus.viewOf(term);
        Run run = ledger.run(submission.key)
                .filter(each -> each.state() == Run.State.RUNNING && started.contains(each.id()))
                .orElse(null);
        if (run != null && node.leadsIn(term)) {
            Execution execution = ledger.execution(run.id()).orElseThrow();
            if (scheduler.halt(run.id(), execution.number(), now())) {
                byte[] plan = submission.encode(change.apply(submission.begin(run.id(), execution)));
                insist(new Command.Revise(run.id(), term, execution.number(), plan), _ -> submission.revisions++);
            }
        }
    }

    private long now() {
        return simulation.events.millis();
    }

    private void insist(Command.Step step, Consumer<Reply> then) {
        commit.call((machine, now) ->
                machine.insist(step, now).whenDone(reply -> node.after(0, () -> then.accept(reply)), _ -> {}));
    }

    @Override
    public void send(String to, Message message) {
        simulation.network.send(node, to, message, List.of());
    }

    @Override
    public void propose(String runId, int execution, int round, List<RoundItem> items) {
        List<String> stale = List.of("stale");
        List<Item> proposed = items.stream()
                .map(item -> new Item(
                        item.name(),
                        item.digest(),
                        item.choice(),
                        simulation.random.nextDouble() < simulation.rejectedShare ? stale : List.of()))
                .toList();
        insist(new Command.Agree(runId, term, execution, proposed, stale), reply -> {
            if (reply instanceof Reply.Verdicts(List<Reply.Verdict> verdicts) && node.leadsIn(term)) {
                decide(runId, execution, items, verdicts);
            }
        });
    }

    private void decide(String runId, int execution, List<RoundItem> items, List<Reply.Verdict> verdicts) {
        List<String> accepted = new ArrayList<>();
        List<String> rejected = new ArrayList<>();
        for (int index = 0; index < items.size(); index++) {
            switch (verdicts.get(index)) {
                case ACCEPTED -> accepted.add(items.get(index).name());
                case STALE -> rejected.add(items.get(index).name());
                case CONFLICT -> throw new BrokenPromise("Another value was proposed for an agreed item");
            }
        }
        schedule(own -> own.decided(runId, execution, accepted, rejected, now()));
    }

    @Override
    public void finished(String runId, int number, List<TaskReport> reports, RunFigures figures) {
        LedgerView ledger = simulation.consensus.viewOf(term);
        ledger.execution(runId)
                .filter(execution -> execution.number() == number)
                .ifPresent(execution -> {
                    simulation.submissionOf(runId).figures = figures;
                    simulation.submissionOf(runId).timeline = scheduler.timeline(runId);
                    var finished = new Finished(
                            ledger.runById(runId).orElseThrow(),
                            execution,
                            simulation.submissionOf(runId).revisions,
                            reports.stream()
                                    .flatMap(report -> report.drawn().stream())
                                    .toList(),
                            "{}",
                            new Request.Errand<>(() -> reports.stream()
                                    .flatMap(report -> report.files().stream())
                                    .toList()),
                            new Request.Errand<>(Optional::empty));
                    commit.call((machine, now) -> machine.commit(finished, now));
                });
    }

    @Override
    public void failed(String runId, int execution, ReckonException.Kind kind, String cause) {
        commit.call((machine, now) -> machine.fail(runId, execution, kind + ": " + cause, "{}", now));
    }

    @Override
    public void restart(String runId, int execution, String cause) {
        insist(new Command.Restart(runId, term, execution), _ -> simulation.submissionOf(runId).restarts++);
    }

    @Override
    public void note(String text) {
        simulation.log.accept(text);
    }

    @Override
    public void handOver(String reason) {
        node.handOver(term);
    }
}
