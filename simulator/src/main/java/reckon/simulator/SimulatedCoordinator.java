package reckon.simulator;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.Item;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.ledger.SeriesTally;
import reckon.plan.Publication;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.schedule.Effects;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.RunRequest;
import reckon.schedule.Scheduler;

/** Hosts a real {@link Scheduler} while it believes that it leads. */
final class SimulatedCoordinator extends Node {
    private final Simulation simulation;
    private @Nullable Leadership leadership;

    SimulatedCoordinator(String address, Machine machine, Simulation simulation) {
        super(address, machine, simulation.events);
        this.simulation = simulation;
        every(Scheduler.TICK_MILLIS, 0, () -> {
            if (leadership != null && simulation.consensus.hearsOfLaterTerm(this, leadership.term)) {
                leadership = null;
            }
            schedule(scheduler -> scheduler.tick(events.millis()));
        });
    }

    void lead(long term) {
        leadership = new Leadership(term);
        leadership.submit(new Command.NoOp(), _ -> {});
    }

    void admit(Command.Admit admit) {
        if (leadership != null) {
            leadership.submit(admit, _ -> {});
        }
    }

    void schedule(Consumer<Scheduler> call) {
        if (leadership != null) {
            long start = simulation.stopwatchNanos.getAsLong();
            call.accept(leadership.scheduler);
            simulation.schedulerNanos += simulation.stopwatchNanos.getAsLong() - start;
        }
    }

    @Override
    void receive(Message message, List<SimulatedPage.Content> payloads) {
        if (message instanceof Message.Probe probe) {
            simulation.network.send(
                    this, probe.from(), new Message.Coordinators(address, Consensus.ADDRESSES), List.of());
        }
        if (message instanceof Message.Probe probe && probe.stranded() && leadership == null) {
            Consensus.ADDRESSES.forEach(
                    other -> simulation.network.send(this, other, new Message.Stranded(probe.from()), List.of()));
        }
        schedule(scheduler -> scheduler.receive(message, events.millis()));
    }

    @Override
    void disconnected(String peer) {
        schedule(scheduler -> scheduler.closed(peer, events.millis()));
    }

    private final class Leadership implements Effects {
        final long term;
        final Scheduler scheduler;
        private final Set<String> started = new LinkedHashSet<>();

        Leadership(long term) {
            this.term = term;
            this.scheduler = new Scheduler(address, term, simulation.model.topology(), events.millis(), this);
        }

        void submit(Command command, Consumer<Reply> then) {
            simulation.consensus.submit(SimulatedCoordinator.this, term, command, reply -> {
                if (equals(leadership)) {
                    then.accept(reply);
                    followLedger();
                }
            });
        }

        private void followLedger() {
            if (simulation.consensus.term() != term) {
                return;
            }
            LedgerView ledger = simulation.consensus.view();
            for (Publication publication : ledger.unpublished()) {
                if (simulation.promises.publish(publication)) {
                    submit(new Command.MarkPublished(publication.receipt().runId(), null), _ -> {});
                }
            }
            for (String runId : List.copyOf(started)) {
                if (ledger.execution(runId).isEmpty()) {
                    started.remove(runId);
                    schedule(own -> own.end(runId, events.millis()));
                }
            }
            ledger.undecided().stream()
                    .filter(run -> run.state() == Run.State.RUNNING)
                    .forEach(run -> start(run, ledger.execution(run.id()).orElseThrow()));
        }

        private void start(Run run, Execution execution) {
            Submission submission = simulation.running(run);
            submission.noteLastNumber(run.id(), execution.series().getOrDefault(TaskModel.SERIES, 0L));
            List<RoundItem> agreed = execution.agreed().values().stream()
                    .map(item -> new RoundItem(item.name(), item.digest(), item.choice()))
                    .toList();
            var settings = new RunSettings(run.id(), "", "", "UTC", execution.series(), execution.number());
            started.add(run.id());
            var request = new RunRequest(submission.tasks.plan, settings, agreed, run.deadlineMillis() != 0);
            schedule(own -> own.start(request, events.millis()));
        }

        @Override
        public void send(String to, Message message) {
            simulation.network.send(SimulatedCoordinator.this, to, message, List.of());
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
            submit(new Command.Agree(runId, term, execution, proposed, stale), reply -> {
                if (reply instanceof Reply.Verdicts(List<Reply.Verdict> verdicts)) {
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
            schedule(own -> own.decided(runId, execution, accepted, rejected, events.millis()));
        }

        @Override
        public void finished(String runId, int execution, List<TaskReport> reports, RunFigures figures) {
            simulation.consensus.view().execution(runId).ifPresent(running -> {
                var publish = new Command.Publish(
                        runId,
                        term,
                        execution,
                        running.series(),
                        SeriesTally.count(reports.stream()
                                .flatMap(report -> report.drawn().stream())
                                .toList()),
                        reports.stream()
                                .flatMap(report -> report.files().stream())
                                .toList(),
                        "{}");
                simulation.submissionOf(runId).figures = figures;
                simulation.submissionOf(runId).timeline = scheduler.timeline(runId);
                submit(publish, _ -> {});
            });
        }

        @Override
        public void failed(String runId, int execution, ReckonException.Kind kind, String cause) {
            submit(new Command.Fail(runId, term, kind + ": " + cause, "{}"), _ -> {});
        }

        @Override
        public void restart(String runId, int execution, String cause) {
            submit(new Command.Restart(runId, term, execution), _ -> simulation.submissionOf(runId).restarts++);
        }

        @Override
        public void note(String text) {
            simulation.log.accept(text);
        }

        @Override
        public void handOver(String reason) {
            after(0, () -> {
                if (simulation.consensus.term() == term) {
                    simulation.consensus.electAnother();
                }
            });
        }
    }
}
