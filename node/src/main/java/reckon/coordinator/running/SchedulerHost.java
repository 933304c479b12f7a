package reckon.coordinator.running;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.api.RunStatus;
import reckon.coordinator.commit.Decisions;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
import reckon.coordinator.records.ActiveRun;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.DecodedPlans;
import reckon.coordinator.records.Inquest;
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
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.planner.revise.ChecksAlone;
import reckon.protocol.Message;
import reckon.protocol.Topology;
import reckon.protocol.WorkerInfo;
import reckon.schedule.Effects;
import reckon.schedule.NotedStandstills;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.RunView;
import reckon.schedule.Scheduler;
import reckon.schedule.Standstill;
import reckon.schedule.WorkerView;

/**
 * Gives one term's scheduler its thread and clock, and keeps its runs equal to those that the ledger has running. The
 * thread's queue holds one wake-up of each kind, so many questions, and the answers to what the runs have proposed.
 */
public final class SchedulerHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerHost.class);

    private static final String ROOM = "earlier runs of many files to end";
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
    /** The execution whose failure is on its way to the ledger, by its run's id. */
    private final Map<String, Integer> failing = new HashMap<>();
    /** Of the executions whose plan may still change. */
    private final Map<String, Revising> revising = new LinkedHashMap<>();

    private final Mailbox mailbox = new Mailbox();
    private final AtomicBoolean ledgerChanged = new AtomicBoolean();
    private final Semaphore questions = new Semaphore(MOST_QUESTIONS);
    private final Majority majority;
    private final Transport transport;
    private final Seal seal;
    private final String warehouseAddress;
    private final Decisions decisions;
    private final Publisher publisher;
    private final KeptOutWorkers keptOut = new KeptOutWorkers();
    private final DecodedPlans plans = new DecodedPlans();
    private final PlanRoom room = new PlanRoom();
    private final Set<String> withoutRoom = new HashSet<>();
    private final Measuring measuring;
    private final NotedStandstills standstills = new NotedStandstills(new HostEffects());
    private Scheduler scheduler;

    public SchedulerHost(
            Majority majority,
            Transport transport,
            Seal seal,
            String warehouseAddress,
            long term,
            Publisher publisher,
            Function<SchedulerHost, Decisions> decisions) {
        this.majority = majority;
        this.transport = transport;
        this.seal = seal;
        this.warehouseAddress = warehouseAddress;
        this.publisher = publisher;
        measuring = new Measuring(majority, this::workers, this::now);
        this.decisions = decisions.apply(this);
        scheduler = new Scheduler(transport.address(), term, Topology.configured(), now(), new HostEffects());
    }

    public void start() {
        measuring.start();
        var _ = thread.scheduleWithFixedDelay(guarded(this::lookAtStandstills), 1, 1, TimeUnit.SECONDS);
        var _ = thread.scheduleWithFixedDelay(
                guarded(() -> {
                    readMessages();
                    scheduler.tick(now());
                    followLedger();
                    reviewPlans();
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

    /** A new run is about to be planned. */
    public void expect(Priority priority) {
        thread.execute(guarded(() -> scheduler.expect(priority, now())));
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
        return ask(() -> scheduler.hasSettled());
    }

    public Optional<Progress> progress(String runId) {
        return ask(() -> progressNow(runId));
    }

    /** What a run waits for that has its turn, and has not begun. */
    public Optional<String> obstacleOf(String runId) {
        return ask(() -> Optional.of(ROOM).filter(_ -> withoutRoom.contains(runId)));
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
        return Optional.ofNullable(active.get(runId))
                .flatMap(run -> scheduler
                        .view(runId)
                        .map(view -> new Progress(
                                decisions
                                        .waitingFor(runId)
                                        .map(view::withWaitingFor)
                                        .orElse(view),
                                run.figures(view.figures()),
                                run.plan().explanation().seconds())));
    }

    private Optional<RunRecord> recordNow(String runId) {
        return Optional.ofNullable(active.get(runId))
                .flatMap(run -> scheduler
                        .view(runId)
                        .map(view -> new RunRecord(
                                run.plan().explanation(),
                                run.plan().revisable().revisions(),
                                Optional.ofNullable(revising.get(runId))
                                        .map(Revising::passedOver)
                                        .orElse(List.of()),
                                scheduler.made(runId).orElse(null),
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
        room.release(runId);
        decisions.forget(runId);
        revising.remove(runId);
    }

    private void followLedger() {
        List<Run> open = majority.read(view -> Stream.concat(view.remaking().stream(), view.undecided().stream())
                .toList());
        List<String> ids = open.stream().map(Run::id).toList();
        failing.keySet().retainAll(ids);
        // The ledger refuses the failure of an execution that the run has left.
        failing.entrySet()
                .removeIf(failed -> majority.read(view -> view.execution(failed.getKey()))
                        .filter(current -> !Command.Fail.concerns(failed.getValue(), current.number()))
                        .isPresent());
        withoutRoom.clear();
        for (String runId : List.copyOf(active.keySet())) {
            // One that is queued has lost its turn to a higher run.
            if (open.stream().noneMatch(run -> run.id().equals(runId) && run.state() != Run.State.QUEUED)) {
                end(runId);
            }
        }
        for (Run run : open) {
            if (run.state().isUndecided()
                    && run.deadlineMillis() != 0
                    && run.deadlineMillis() <= System.currentTimeMillis()) {
                String waiting = waitingFor(run);
                fail(
                        run.id(),
                        Command.Fail.ANY_EXECUTION,
                        "The deadline " + Instant.ofEpochMilli(run.deadlineMillis())
                                + (run.deadlineMillis() <= run.admittedAtMillis()
                                        ? " passed while the run had not yet reached a leader"
                                        : " passed while the run waited for " + waiting));
            } else if (run.state() != Run.State.QUEUED && mayExecute() && !failing.containsKey(run.id())) {
                majority.read(view -> view.execution(run.id())).ifPresent(execution -> begin(run, execution));
            }
        }
    }

    private String waitingFor(Run run) {
        return progressNow(run.id())
                .map(progress -> progress.view().waitingFor())
                .or(() -> majority.read(view -> view.obstacleOf(run)))
                .orElse(withoutRoom.contains(run.id()) ? ROOM : "its plan");
    }

    /** A run that waits for its turn counts as moving, since the runs before it have their own limits. */
    private void lookAtStandstills() {
        List<Run> open = Lists.filter(majority.read(LedgerView::undecided), run -> run.deadlineMillis() == 0);
        standstills.keepOnly(Lists.map(open, Run::id));
        for (Run run : open) {
            boolean isInLine = run.state() == Run.State.QUEUED
                    && majority.read(view -> view.obstacleOf(run)).isPresent();
            long movedMillis = isInLine || withoutRoom.contains(run.id()) ? now() : scheduler.movedMillis(run.id());
            majority.read(view -> view.execution(run.id()))
                    .ifPresent(
                            execution -> standstills.look(run.id(), execution.stillSinceMillis(), movedMillis, now()));
        }
    }

    /** A new leader that found its ledger current as a follower goes on with the runs during its own first look at the warehouse. */
    private boolean mayExecute() {
        return publisher.isInStep()
                || (majority.isKnownCurrent() && !publisher.status().hasLooked());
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
        if (!room.admits(run.id(), run.priorityForSlots(), execution.plan().length)) {
            withoutRoom.add(run.id());
            return;
        }
        ActiveRun started;
        try {
            started = new ActiveRun(run, execution, plans.of(execution.plan()), warehouseAddress);
        } catch (RuntimeException e) {
            fail(
                    run.id(),
                    execution.number(),
                    e instanceof ReckonException known ? known.getMessage() : "Internal error in the plan: " + e);
            return;
        }
        active.put(run.id(), started);
        room.take(
                run.id(),
                run.priorityForSlots(),
                started.plan().stages().sources().stream()
                        .mapToLong(source -> source.files().size())
                        .sum());
        revising.remove(run.id());
        if (run.state().isUndecided() && started.plan().revisable().mayChange()) {
            revising.put(run.id(), new Revising(run.id(), started.plan()));
        }
        LOG.info("Run {} ({}) starts execution {}", run.key(), run.id(), execution.number());
        scheduler.start(started.request(), now());
    }

    /** An execution is halted before its successor is logged, so that it cannot also be committed. */
    private void reviewPlans() {
        for (String runId : List.copyOf(revising.keySet())) {
            Revising review = Objects.requireNonNull(revising.get(runId));
            ActiveRun run = Objects.requireNonNull(active.get(runId));
            Optional<byte[]> better = review.found();
            if (!review.isOpen()) {
                continue;
            }
            if (better.isPresent()) {
                review.close();
                if (!failing.containsKey(runId)
                        && scheduler.halt(runId, run.execution().number(), now())) {
                    decisions.revise(run, better.get());
                }
            } else {
                scheduler.made(runId).ifPresent(made -> {
                    if (!review.look(made, this::aliveWorkers, () -> thread.execute(guarded(this::reviewPlans)))) {
                        review.shortage()
                                .ifPresent(cause -> fail(runId, run.execution().number(), cause));
                    }
                });
            }
        }
    }

    private List<WorkerInfo> aliveWorkers() {
        return scheduler.workers().stream()
                .filter(WorkerView::alive)
                .map(WorkerView::worker)
                .toList();
    }

    /** What ends the search for failing checks is not why the run has failed. */
    private void fail(String runId, int execution, String cause) {
        failWith(
                runId,
                execution,
                Optional.ofNullable(active.get(runId))
                        .map(run -> run.plan().inquest())
                        .map(Inquest::error)
                        .orElse(cause));
    }

    private void failWith(String runId, int execution, String cause) {
        if (failing.putIfAbsent(runId, execution) == null) {
            // Later, since the scheduler may be in the middle of a call.
            thread.execute(guarded(() -> decisions.fail(
                    runId,
                    execution,
                    cause,
                    progressNow(runId).map(Progress::figures).orElse(RunStatus.Figures.NONE))));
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
                active.forEach((runId, run) -> {
                    int execution = run.execution().number();
                    if (failing.putIfAbsent(runId, execution) == null) {
                        decisions.fail(
                                runId, execution, "Internal error in the scheduler: " + e, RunStatus.Figures.NONE);
                    }
                });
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

    private final class HostEffects implements Effects, NotedStandstills.Host {
        @Override
        public void noteStandstill(String runId, long sinceMillis) {
            decisions.noteStandstill(runId, sinceMillis);
        }

        @Override
        public void giveUp(String runId) {
            majority.read(view -> view.runById(runId))
                    .ifPresent(run -> fail(runId, Command.Fail.ANY_EXECUTION, Standstill.gaveUp(waitingFor(run))));
        }

        @Override
        public void send(String address, Message message) {
            transport.send(
                    address,
                    message instanceof Message.Invite invite
                            ? new GateMessage.Welcome(
                                    warehouseAddress, publisher.mark().orElse(null), invite, !active.isEmpty())
                            : message);
        }

        @Override
        public byte[] seal(String run, byte[] work) {
            return seal.put(run, work);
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
                Inquest inquest = run.plan().inquest();
                if (inquest != null) {
                    pursue(run, inquest.after(""));
                    return;
                }
                Optional.ofNullable(revising.get(runId)).ifPresent(Revising::close);
                decisions.commit(run, reports, figures);
                measuring.finished(run.plan().explanation(), figures);
            });
        }

        @Override
        public void failed(String runId, int execution, ReckonException.Kind kind, String cause) {
            with(runId, execution, run -> {
                Revising review = revising.get(runId);
                Inquest inquest = run.plan().inquest();
                if (kind == ReckonException.Kind.MEMORY && review != null && review.isOpen()) {
                    review.ranOutOfMemory(cause);
                } else if (kind != ReckonException.Kind.DATA) {
                    fail(runId, execution, cause);
                } else {
                    pursue(
                            run,
                            inquest == null
                                    ? Inquest.into(cause, run.plan().revisable().checks())
                                    : inquest.after(cause));
                }
            });
        }

        private void pursue(ActiveRun run, Inquest inquest) {
            String runId = run.run().id();
            if (inquest.isOver() || run.run().state().isCommitted()) {
                failWith(runId, run.execution().number(), inquest.error());
                return;
            }
            revising.remove(runId);
            AdmittedPlan plan = run.plan();
            var _ = Parallel.start(
                            "inquest",
                            () -> plan.revised(
                                            ChecksAlone.plan(
                                                    plan.revisable(),
                                                    plan.stages().sources(),
                                                    inquest.trying()),
                                            inquest)
                                    .encode())
                    .whenCompleteAsync(
                            (next, failure) -> with(runId, run.execution().number(), _ -> {
                                if (failure == null) {
                                    decisions.revise(run, next);
                                } else {
                                    LOG.warn("The checks of run {} could not be planned alone", runId, failure);
                                    failWith(runId, run.execution().number(), inquest.error());
                                }
                            }),
                            thread);
        }

        @Override
        public void restart(String runId, int execution, String cause) {
            LOG.warn("Run {} starts again: {}", runId, cause);
            with(runId, execution, decisions::restart);
        }

        @Override
        public void handOver(String reason) {
            LOG.warn("Handing the leadership over: {}", reason);
            var _ = majority.ledger().handOver();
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
            if (run != null && run.execution().number() == execution && !failing.containsKey(runId)) {
                action.accept(run);
            }
        }
    }
}
