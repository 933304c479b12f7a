package reckon.coordinator.running;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.api.RunStatus;
import reckon.commit.Status;
import reckon.coordinator.commit.Decisions;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
import reckon.coordinator.records.ActiveRun;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.DecodedPlans;
import reckon.gate.GateMessage;
import reckon.gate.KeptOutWorkers;
import reckon.input.Parallel;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.net.Seal;
import reckon.net.Transport;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.protocol.Message;
import reckon.protocol.Topology;
import reckon.protocol.WorkerInfo;
import reckon.schedule.RunView;
import reckon.schedule.Scheduler;
import reckon.schedule.WorkerView;
import reckon.schedule.direct.Director;
import reckon.schedule.direct.Host;
import reckon.warehouse.Records;
import reckon.work.Scope;

/**
 * Gives one term's {@link Director} and scheduler their thread and clock. It decides nothing. The
 * thread's queue holds one wake-up of each kind, so many questions, and the answers to what the runs have proposed.
 */
public final class SchedulerHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerHost.class);
    private static final Duration WANTED = Duration.ofSeconds(5);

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
    private final SequencedMap<String, RunRecord> ended = new LinkedHashMap<>();
    private final Mailbox mailbox = new Mailbox();
    private final AtomicBoolean ledgerChanged = new AtomicBoolean();
    private volatile long wantedUntilNanos = System.nanoTime();
    private final Semaphore questions = new Semaphore(MOST_QUESTIONS);
    private final Majority majority;
    private final Transport transport;
    private final Seal seal;
    private final String warehouseAddress;
    private final Records records;
    private final Decisions decisions;
    private final Publisher publisher;
    private final KeptOutWorkers keptOut = new KeptOutWorkers();
    private final DecodedPlans plans = new DecodedPlans();
    private final Measuring measuring;
    private final Director<LiveRun> director;

    public SchedulerHost(
            Majority majority,
            Transport transport,
            Seal seal,
            String warehouseAddress,
            Records records,
            long term,
            Publisher publisher,
            Function<SchedulerHost, Decisions> decisions) {
        this.majority = majority;
        this.transport = transport;
        this.seal = seal;
        this.warehouseAddress = warehouseAddress;
        this.records = records;
        this.publisher = publisher;
        measuring = new Measuring(majority, this::workers, this::now);
        this.decisions = decisions.apply(this);
        director = new Director<>(transport.address(), term, Topology.configured(), new HostEffects());
    }

    public void start() {
        measuring.start();
        var _ = thread.scheduleWithFixedDelay(
                guarded(() -> {
                    readMessages();
                    director.tick();
                }),
                0,
                Scheduler.TICK_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public void onMessage(Message message) {
        if (mailbox.put(message)) {
            post(this::readMessages);
        }
    }

    private void readMessages() {
        List<String> closed = mailbox.takeClosed();
        mailbox.take()
                .forEach(message -> guarded(() -> director.scheduler().receive(message, now()))
                        .run());
        closed.forEach(address -> director.scheduler().closed(address, now()));
    }

    public void onDisconnect(String address) {
        if (mailbox.putClosed(address)) {
            post(this::readMessages);
        }
    }

    /** A new run is about to be planned. */
    public void expect(Priority priority) {
        thread.execute(guarded(() -> director.scheduler().expect(priority, now())));
    }

    /** A request is being planned, so a new worker should join before all of its warm-up is over. */
    public void wantWorkers() {
        wantedUntilNanos = System.nanoTime() + WANTED.toNanos();
    }

    public void onLedgerChange() {
        if (ledgerChanged.compareAndSet(false, true)) {
            thread.execute(guarded(() -> {
                ledgerChanged.set(false);
                director.followLedger();
            }));
        }
    }

    /** Blocks for a moment, as does {@link #progress}. */
    public List<WorkerView> workers() {
        return ask(() -> director.scheduler().workers());
    }

    public int slotsWanted() {
        return ask(() -> director.scheduler().slotsWanted());
    }

    public DecodedPlans plans() {
        return plans;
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
        return ask(() -> director.scheduler().hasSettled());
    }

    public Optional<Progress> progress(String runId) {
        return ask(() -> progressNow(runId));
    }

    /** What a run waits for that has its turn, and has not begun. */
    public Optional<String> obstacleOf(String runId) {
        return ask(() -> director.obstacleOf(runId));
    }

    /** Of a running run, or of one of the last that ended under this leader. */
    public Optional<RunRecord> record(String runId) {
        return ask(() -> recordNow(runId).or(() -> Optional.ofNullable(ended.get(runId))));
    }

    @Override
    public void close() {
        measuring.close();
        thread.shutdown();
    }

    private Optional<Progress> progressNow(String runId) {
        return director.hosted(runId)
                .map(LiveRun::active)
                .flatMap(run -> director.view(runId)
                        .map(view -> new Progress(
                                view,
                                run.figures(view.figures()),
                                run.plan().explanation().seconds())));
    }

    /** No run waits for it, or fails without it. */
    private void keepTimeline(String runId, RunRecord record) {
        if (majority.read(view -> view.runEver(runId))
                        .filter(Timeline::isKeptOf)
                        .isPresent()
                && publisher.isInStep()) {
            var _ = Parallel.start("timeline", () -> {
                        Timeline.keep(records, runId, record.detail());
                        return runId;
                    })
                    .exceptionally(failure -> {
                        LOG.info("The timeline of run {} was not stored: {}", runId, failure.toString());
                        return runId;
                    });
        }
    }

    private Optional<RunRecord> recordNow(String runId) {
        return director.hosted(runId).flatMap(run -> run.recordIn(director.scheduler(), now()));
    }

    private void post(Runnable work) {
        thread.execute(guarded(work));
    }

    private Runnable guarded(Runnable work) {
        return () -> {
            try {
                work.run();
            } catch (RuntimeException | Error e) {
                LOG.error("The scheduler failed, and is replaced", e);
                director.replaceSchedulerAfter(e);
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
            throw majority.notLeader();
        }
    }

    /** Never goes back, and reads as the time since the epoch. */
    private long now() {
        return clockOffsetMillis + System.nanoTime() / 1_000_000;
    }

    private final class HostEffects implements Host<LiveRun> {
        @Override
        public void send(String address, Message message) {
            transport.send(
                    address,
                    message instanceof Message.Invite invite
                            ? new GateMessage.Welcome(
                                    warehouseAddress,
                                    publisher.mark().orElse(null),
                                    invite,
                                    !director.isIdle() || System.nanoTime() - wantedUntilNanos < 0,
                                    Scope.clustersBuild())
                            : message);
        }

        @Override
        public byte[] seal(String run, byte[] work) {
            return seal.put(run, work);
        }

        @Override
        public void handOver(String reason) {
            LOG.warn("Handing the leadership over: {}", reason);
            var _ = majority.ledger().handOver();
        }

        @Override
        public void lost(WorkerInfo worker) {
            if (!director.isIdle()) {
                measuring.lostDuringRun(worker);
            }
        }

        @Override
        public void note(String text) {
            LOG.info("{}", text);
        }

        @Override
        public long nowMillis() {
            return now();
        }

        @Override
        public long calendarMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public <T> T read(Function<LedgerView, T> query) {
            return majority.read(query);
        }

        @Override
        public Trust trust() {
            Status status = publisher.status();
            return new Trust(status.isInStep(), status.hasLooked(), majority.isKnownCurrent());
        }

        @Override
        public boolean isOfThisRelease(byte[] plan) {
            return AdmittedPlan.isOfThisRelease(plan);
        }

        @Override
        public LiveRun open(Run run, Execution execution) {
            ActiveRun active = new ActiveRun(run, execution, plans.of(execution.plan()), warehouseAddress);
            LOG.info("Run {} ({}) starts execution {}", run.key(), run.id(), execution.number());
            return new LiveRun(
                    active, decisions, measuring, SchedulerHost.this::post, () -> post(director::reviewPlans));
        }

        @Override
        public void ending(LiveRun run) {
            String runId = run.active().run().id();
            recordNow(runId).ifPresent(record -> {
                ended.put(runId, record);
                keepTimeline(runId, record);
            });
            if (ended.size() > RECORDS_KEPT) {
                ended.pollFirstEntry();
            }
            decisions.forget(runId);
        }

        @Override
        public void insist(Command.Step step, Consumer<Reply> then) {
            decisions.insist(step, reply -> post(() -> then.accept(reply)));
        }

        /** Later, since the scheduler may be in the middle of a call. */
        @Override
        public void fail(String runId, int execution, ReckonException failure) {
            post(() -> decisions.fail(
                    runId,
                    execution,
                    failure.getMessage(),
                    progressNow(runId).map(Progress::figures).orElse(RunStatus.Figures.NONE)));
        }
    }
}
