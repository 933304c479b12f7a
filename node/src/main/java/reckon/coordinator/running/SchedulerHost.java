package reckon.coordinator.running;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.api.RunStatus;
import reckon.coordinator.Majority;
import reckon.coordinator.Services;
import reckon.coordinator.Threads;
import reckon.coordinator.admission.AdmittedPlan;
import reckon.coordinator.admission.InputVersions;
import reckon.coordinator.commit.Decisions;
import reckon.coordinator.commit.Publisher;
import reckon.gate.GateMessage;
import reckon.gate.KeptOutWorkers;
import reckon.ledger.Execution;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.Topology;
import reckon.protocol.WorkerInfo;
import reckon.schedule.Effects;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.RunView;
import reckon.schedule.Scheduler;
import reckon.schedule.WorkerView;

/**
 * Gives one term's scheduler its thread and clock, and keeps its runs equal to those that the ledger has running. The
 * thread's queue holds one wake-up of each kind, so many questions, and the answers to what the runs have proposed.
 */
public final class SchedulerHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerHost.class);

    private static final int RECORDS_KEPT = 20;
    private static final int MOST_QUESTIONS = 2048;

    /** A running run, as of one moment. */
    public record Progress(RunView view, RunStatus.Figures figures, double plannedSeconds) {
        /** The plan's estimate at first, and more and more the pace so far. */
        public double secondsLeft() {
            double done = view.progress();
            return (1 - done) * ((1 - done) * plannedSeconds + figures.seconds());
        }
    }

    private final ScheduledExecutorService thread = Threads.single("scheduler");
    private final long clockOffsetMillis = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    private final Map<String, ActiveRun> active = new LinkedHashMap<>();
    private final SequencedMap<String, RunRecord> ended = new LinkedHashMap<>();
    private final Set<String> failing = new HashSet<>();
    private final Mailbox mailbox = new Mailbox();
    private final AtomicBoolean ledgerChanged = new AtomicBoolean();
    private final Semaphore questions = new Semaphore(MOST_QUESTIONS);
    private final Services services;
    private final Decisions decisions;
    private final Publisher publisher;
    private final KeptOutWorkers keptOut = new KeptOutWorkers();
    private final Measuring measuring;
    private Scheduler scheduler;

    public SchedulerHost(Services services, long term, Publisher publisher) {
        this.services = services;
        this.publisher = publisher;
        measuring = new Measuring(services.majority(), this::workers, this::now);
        decisions = new Decisions(
                services.majority(),
                publisher,
                term,
                services.scratch(),
                request -> new InputVersions(
                        services.warehouse().records(), services.planning().inputOf(request, this)));
        scheduler =
                new Scheduler(services.transport().address(), term, Topology.configured(), now(), new HostEffects());
    }

    public void start() {
        measuring.start();
        var _ = thread.scheduleWithFixedDelay(
                guarded(() -> {
                    readMessages();
                    scheduler.tick(now());
                    followLedger();
                }),
                0,
                Scheduler.TICK_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public void onMessage(Message message) {
        if (mailbox.put(message)) {
            thread.execute(guarded(this::readMessages));
        }
    }

    private void readMessages() {
        List<String> closed = mailbox.takeClosed();
        mailbox.take()
                .forEach(message ->
                        guarded(() -> scheduler.receive(message, now())).run());
        closed.forEach(address -> scheduler.closed(address, now()));
    }

    public void onDisconnect(String address) {
        if (mailbox.putClosed(address)) {
            thread.execute(guarded(this::readMessages));
        }
    }

    public void onLedgerChange() {
        if (ledgerChanged.compareAndSet(false, true)) {
            thread.execute(guarded(() -> {
                ledgerChanged.set(false);
                followLedger();
            }));
        }
    }

    /** Blocks for a moment, as does {@link #progress}. */
    public List<WorkerView> workers() {
        return ask(() -> scheduler.workers());
    }

    public Measuring measuring() {
        return measuring;
    }

    public KeptOutWorkers keptOut() {
        return keptOut;
    }

    public boolean isAlive(String address) {
        return workers().stream()
                .anyMatch(view -> view.alive() && view.worker().address().equals(address));
    }

    public boolean hasSettled() {
        return ask(() -> scheduler.hasSettled());
    }

    public Optional<Progress> progress(String runId) {
        return ask(() -> progressNow(runId));
    }

    /** Of a running run, or of one of the last that ended under this leader. */
    public Optional<RunRecord> record(String runId) {
        return ask(() -> recordNow(runId).or(() -> Optional.ofNullable(ended.get(runId))));
    }

    @Override
    public void close() {
        decisions.close();
        measuring.close();
        thread.shutdown();
    }

    private Optional<Progress> progressNow(String runId) {
        return Optional.ofNullable(active.get(runId))
                .flatMap(run -> scheduler
                        .view(runId)
                        .map(view -> new Progress(
                                view,
                                run.figures(view.figures()),
                                run.plan().explanation().seconds())));
    }

    private Optional<RunRecord> recordNow(String runId) {
        return Optional.ofNullable(active.get(runId))
                .flatMap(run -> scheduler
                        .view(runId)
                        .map(view -> new RunRecord(
                                run.plan().explanation(),
                                run.run().admittedAtMillis(),
                                now(),
                                view,
                                scheduler.timeline(runId))));
    }

    private void end(String runId) {
        recordNow(runId).ifPresent(record -> ended.put(runId, record));
        if (ended.size() > RECORDS_KEPT) {
            ended.pollFirstEntry();
        }
        scheduler.end(runId, now());
        active.remove(runId);
    }

    private void followLedger() {
        List<Run> open = services.majority()
                .read(view -> Stream.concat(view.remaking().stream(), view.undecided().stream())
                        .toList());
        List<String> ids = open.stream().map(Run::id).toList();
        failing.retainAll(ids);
        for (String runId : List.copyOf(active.keySet())) {
            if (!ids.contains(runId)) {
                end(runId);
            }
        }
        for (Run run : open) {
            if (run.state().isUndecided()
                    && run.deadlineMillis() != 0
                    && run.deadlineMillis() <= System.currentTimeMillis()) {
                String waiting = progressNow(run.id())
                        .map(progress -> progress.view().waitingFor())
                        .or(() -> services.majority().read(view -> view.obstacleOf(run)))
                        .orElse("its plan");
                fail(
                        run.id(),
                        "The deadline " + Instant.ofEpochMilli(run.deadlineMillis())
                                + (run.deadlineMillis() <= run.admittedAtMillis()
                                        ? " passed while the run had not yet reached a leader"
                                        : " passed while the run waited for " + waiting));
            } else if (run.state() != Run.State.QUEUED && publisher.isInStep() && !failing.contains(run.id())) {
                services.majority()
                        .read(view -> view.execution(run.id()))
                        .ifPresent(execution -> begin(run, execution));
            }
        }
    }

    private void begin(Run run, Execution execution) {
        ActiveRun earlier = active.get(run.id());
        if (earlier != null && earlier.execution().number() == execution.number()) {
            return;
        }
        if (run.state().isCommitted() && !AdmittedPlan.isOfThisRelease(execution.plan())) {
            // Replanning gives it another.
            return;
        }
        ActiveRun started;
        try {
            started = new ActiveRun(run, execution, AdmittedPlan.decode(execution.plan()), services.warehouseAddress());
        } catch (RuntimeException e) {
            fail(
                    run.id(),
                    e instanceof ReckonException known ? known.getMessage() : "Internal error in the plan: " + e);
            return;
        }
        active.put(run.id(), started);
        LOG.info("Run {} ({}) starts execution {}", run.key(), run.id(), execution.number());
        scheduler.start(started.request(), now());
    }

    private void fail(String runId, String cause) {
        if (failing.add(runId)) {
            // Later, since the scheduler may be in the middle of a call.
            thread.execute(guarded(() -> decisions.fail(
                    runId, cause, progressNow(runId).map(Progress::figures).orElse(RunStatus.Figures.NONE))));
        }
    }

    /** A fault leaves the state of the scheduler unknown. Its runs fail, and later ones get a new scheduler. */
    private Runnable guarded(Runnable work) {
        return () -> {
            try {
                work.run();
            } catch (RuntimeException | Error e) {
                LOG.error("The scheduler failed, and is replaced", e);
                scheduler = scheduler.successor(now());
                for (String runId : active.keySet()) {
                    if (failing.add(runId)) {
                        decisions.fail(runId, "Internal error in the scheduler: " + e, RunStatus.Figures.NONE);
                    }
                }
            }
        };
    }

    private <T> T ask(Supplier<T> question) {
        if (!questions.tryAcquire()) {
            throw new NotLeaderException("the scheduler is too far behind to answer", null);
        }
        // A question that was given up keeps its place until the thread has reached it.
        Executor counted = work -> thread.execute(() -> {
            questions.release();
            work.run();
        });
        try {
            return CompletableFuture.supplyAsync(question, counted)
                    .orTimeout(Majority.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            if (!thread.isShutdown()) {
                LOG.warn("The scheduler gave no answer", e.getCause());
            }
            throw services.majority().notLeader();
        }
    }

    /** Never goes back, and reads as the time since the epoch. */
    private long now() {
        return clockOffsetMillis + System.nanoTime() / 1_000_000;
    }

    private final class HostEffects implements Effects {
        @Override
        public void send(String address, Message message) {
            services.transport()
                    .send(
                            address,
                            message instanceof Message.Invite invite
                                    ? new GateMessage.Welcome(
                                            services.warehouseAddress(),
                                            publisher.custody().mark().orElse(null),
                                            invite)
                                    : message);
        }

        @Override
        public byte[] seal(String run, byte[] work) {
            return services.seal().put(run, work);
        }

        @Override
        public void propose(String runId, int execution, int round, List<RoundItem> items) {
            with(
                    runId,
                    execution,
                    run -> decisions.agree(run, items, verdicts -> {
                        List<String> accepted = new ArrayList<>();
                        List<String> rejected = new ArrayList<>();
                        for (int i = 0; i < items.size(); i++) {
                            (verdicts.get(i) == Reply.Verdict.ACCEPTED ? accepted : rejected)
                                    .add(items.get(i).name());
                        }
                        if (verdicts.contains(Reply.Verdict.CONFLICT)) {
                            decisions.restart(run);
                        } else {
                            thread.execute(
                                    guarded(() -> scheduler.decided(runId, execution, accepted, rejected, now())));
                        }
                    }));
        }

        @Override
        public void scanned(String runId, int execution, List<TaskReport> reports) {
            with(runId, execution, run -> decisions.scanned(run, reports));
        }

        @Override
        public void finished(String runId, int execution, List<TaskReport> reports, RunFigures figures) {
            with(runId, execution, run -> {
                decisions.commit(run, reports, figures);
                measuring.finished(run.plan().explanation(), figures);
            });
        }

        @Override
        public void failed(String runId, int execution, ReckonException.Kind kind, String cause) {
            with(runId, execution, _ -> fail(runId, cause));
        }

        @Override
        public void restart(String runId, int execution, String cause) {
            LOG.warn("Run {} starts again: {}", runId, cause);
            with(runId, execution, decisions::restart);
        }

        @Override
        public void handOver(String reason) {
            LOG.warn("Handing the leadership over: {}", reason);
            var _ = services.majority().ledger().handOver();
        }

        @Override
        public void lost(WorkerInfo worker) {
            if (!active.isEmpty()) {
                measuring.lostDuringRun(worker);
            }
        }

        @Override
        public void note(String text) {
            LOG.info("{}", text);
        }

        private void with(String runId, int execution, Consumer<ActiveRun> action) {
            ActiveRun run = active.get(runId);
            if (run != null && run.execution().number() == execution && !failing.contains(runId)) {
                action.accept(run);
            }
        }
    }
}
