package reckon.simulator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import reckon.commit.Committer;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.Item;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.schedule.AttemptView;
import reckon.schedule.RunRequest;
import reckon.schedule.Scheduler;
import reckon.schedule.StoredWork;
import reckon.schedule.direct.Director;
import reckon.schedule.direct.Host;

/** Hosts one term's real {@link Director} and {@link Scheduler}, and hands what they decide to the real commit. */
final class SimulatedLeadership implements Host<SimulatedRun> {
    private static final List<String> STALE = List.of("stale");

    final long term;
    final SimulatedCommitHost commit;

    private final Simulation simulation;
    private final SimulatedCoordinator node;
    private final Director<SimulatedRun> director;

    SimulatedLeadership(Simulation simulation, SimulatedCoordinator node, long term) {
        this.simulation = simulation;
        this.node = node;
        this.term = term;
        director = new Director<>(node.address, term, simulation.model.topology(), this);
        commit = new SimulatedCommitHost(simulation, node, term, () -> later(director::followLedger));
    }

    void schedule(Consumer<Scheduler> call) {
        timed(() -> call.accept(director.scheduler()));
    }

    void tick() {
        timed(director::tick);
    }

    void ledgerChanged() {
        commit.call(Committer::ledgerChanged);
        timed(director::followLedger);
    }

    /** Does nothing unless the submission is running. */
    void revise(Submission submission, UnaryOperator<StagePlan> change) {
        read(view -> view.run(submission.key))
                .flatMap(run -> director.hosted(run.id()))
                .ifPresent(run -> {
                    run.findBetter(change);
                    director.reviewPlans();
                });
    }

    StoredWork storedWork(String run) {
        return simulation.storesWork ? simulation.shelf.of(run, this) : StoredWork.NONE;
    }

    void later(Runnable work) {
        node.after(0, () -> timed(work));
    }

    List<AttemptView> timeline(String runId) {
        return director.scheduler().timeline(runId);
    }

    int reusedTasks(String runId) {
        return director.scheduler().view(runId).stream()
                .flatMap(view -> view.stages().stream())
                .mapToInt(stage -> stage.reused())
                .sum();
    }

    private void timed(Runnable work) {
        if (node.leadsIn(term)) {
            long start = simulation.stopwatchNanos.getAsLong();
            work.run();
            simulation.schedulerNanos += simulation.stopwatchNanos.getAsLong() - start;
        }
    }

    String input() {
        return simulation.input;
    }

    @Override
    public long nowMillis() {
        return simulation.events.millis();
    }

    @Override
    public long calendarMillis() {
        return nowMillis() + simulation.clockAheadMillis;
    }

    @Override
    public <T> T read(Function<LedgerView, T> query) {
        return query.apply(simulation.consensus.viewOf(term));
    }

    @Override
    public Trust trust() {
        return new Trust(commit.status.isInStep(), commit.status.hasLooked(), node.isKnownCurrent);
    }

    @Override
    public boolean isOfThisRelease(byte[] plan) {
        return true;
    }

    @Override
    public SimulatedRun open(Run run, Execution execution) {
        try {
            return new SimulatedRun(this, simulation.running(run), run, execution);
        } catch (RuntimeException e) {
            // Later too, since the director takes it for the run's failure.
            simulation.events.after(0, () -> {
                throw e;
            });
            throw e;
        }
    }

    @Override
    public void ending(SimulatedRun run) {}

    @Override
    public void insist(Command.Step step, Consumer<Reply> then) {
        Command.Step sent = step instanceof Command.Agree round ? partlyStale(round) : step;
        commit.call((machine, now) -> machine.insist(sent, now)
                .whenDone(
                        reply -> node.after(0, () -> {
                            observe(step, reply);
                            timed(() -> then.accept(reply));
                        }),
                        _ -> {}));
    }

    private Command.Agree partlyStale(Command.Agree round) {
        List<Item> items = Lists.map(
                round.items(),
                item -> new Item(
                        item.name(),
                        item.digest(),
                        item.choice(),
                        simulation.random.nextDouble() < simulation.rejectedShare ? STALE : List.of()));
        return new Command.Agree(round.runId(), term, round.execution(), items, STALE);
    }

    private void observe(Command.Step step, Reply reply) {
        if (step instanceof Command.Restart restart) {
            simulation.submissionOf(restart.runId()).restarts++;
        } else if (step instanceof Command.Revise revise) {
            simulation.submissionOf(revise.runId()).revisions++;
        } else if (reply instanceof Reply.Verdicts(List<Reply.Verdict> verdicts)
                && verdicts.contains(Reply.Verdict.CONFLICT)) {
            throw new BrokenPromise("Another value was proposed for an agreed item");
        }
    }

    @Override
    public void fail(String runId, int execution, ReckonException failure) {
        commit.call((machine, now) ->
                machine.fail(runId, execution, failure.kind() + ": " + failure.getMessage(), "{}", now));
    }

    @Override
    public void send(String to, Message message) {
        if (message instanceof Message.FromLeader sent
                && sent.order() instanceof Order.End(String name)
                && isRunning(name)) {
            throw new BrokenPromise("The workers are told to drop " + name + ", which the ledger has running");
        }
        simulation.network.send(node, to, message, List.of());
    }

    private boolean isRunning(String name) {
        String runId = RunRequest.runIdOf(name);
        return read(view -> view.runById(runId)
                .filter(run -> run.state() == Run.State.RUNNING)
                .flatMap(_ -> view.execution(runId))
                .filter(execution -> name.equals(runId + "." + execution.number()))
                .isPresent());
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
