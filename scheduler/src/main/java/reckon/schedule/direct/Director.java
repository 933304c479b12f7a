package reckon.schedule.direct;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.protocol.Topology;
import reckon.schedule.RoundItem;
import reckon.schedule.RunRequest;
import reckon.schedule.RunView;
import reckon.schedule.Scheduler;
import reckon.schedule.Standstill;
import reckon.schedule.direct.Executions.Started;

/**
 * Keeps the runs of one term's {@link Scheduler} equal to those that the ledger has running, and fails those whose time is up.
 * Every method is called on the scheduler's thread, and none blocks.
 */
public final class Director<R extends HostedRun> {
    private static final String ROOM = "earlier runs of many files to end";
    private static final long BETWEEN_STANDSTILLS_MILLIS = 1_000;

    private final Host<R> host;
    private final long term;
    private final Executions<R> executions;
    private final Sequels<R> sequels;
    private final NotedStandstills standstills = new NotedStandstills(new StandstillEffects());
    private final PlanRoom room = new PlanRoom();
    private final Set<String> withoutRoom = new HashSet<>();
    private Scheduler scheduler;
    private long lookedMillis;

    /** @param address this leader's, which workers send to */
    public Director(String address, long term, Topology topology, Host<R> host) {
        this.host = host;
        this.term = term;
        executions = new Executions<>(host);
        sequels = new Sequels<>(host, term, executions, this::scheduler);
        lookedMillis = host.nowMillis();
        scheduler = new Scheduler(address, term, topology, lookedMillis, sequels);
    }

    /** For messages and questions. Only the director starts, halts and ends its runs. */
    public Scheduler scheduler() {
        return scheduler;
    }

    /** To be called every {@link Scheduler#TICK_MILLIS}, in place of the scheduler's. */
    public void tick() {
        scheduler.tick(host.nowMillis());
        followLedger();
        reviewPlans();
        if (host.nowMillis() - lookedMillis >= BETWEEN_STANDSTILLS_MILLIS) {
            lookedMillis = host.nowMillis();
            lookAtStandstills();
        }
    }

    /** Spares a change of the ledger, or of the warehouse's standing, the wait for a tick. */
    public void followLedger() {
        List<Run> open = host.read(Director::openRuns);
        executions.forgetFailuresBut(Lists.map(open, Run::id));
        withoutRoom.clear();
        for (Started<R> execution : executions.all()) {
            // One that is queued has lost its turn to a higher run.
            if (open.stream()
                    .noneMatch(run -> run.id().equals(execution.run.id()) && run.state() != Run.State.QUEUED)) {
                end(execution);
            }
        }
        for (Run run : open) {
            if (run.state().isUndecided()
                    && run.deadlineMillis() != 0
                    && run.deadlineMillis() <= host.calendarMillis()) {
                giveUp(
                        run,
                        "The deadline " + Instant.ofEpochMilli(run.deadlineMillis())
                                + (run.deadlineMillis() <= run.admittedAtMillis()
                                        ? " passed while the run had not yet reached a leader"
                                        : " passed while the run waited for " + waitingFor(run)));
            } else if (run.state() != Run.State.QUEUED
                    && host.trust().mayExecute()
                    && !executions.isFailing(run.id())) {
                host.read(view -> view.execution(run.id())).ifPresent(execution -> begin(run, execution));
            }
        }
    }

    /** Likewise for the end of a search for a better plan. */
    public void reviewPlans() {
        executions.all().forEach(sequels::review);
    }

    /** A fault leaves the state of the scheduler unknown. Its runs fail, and later ones get a new scheduler. */
    public void replaceSchedulerAfter(Throwable fault) {
        scheduler = scheduler.successor(host.nowMillis());
        var failure = new ReckonException(ReckonException.Kind.TRANSIENT, "Internal error in the scheduler: " + fault);
        executions.all().forEach(execution -> executions.failWith(execution.run.id(), execution.number, failure));
    }

    public boolean isIdle() {
        return executions.all().isEmpty();
    }

    /** Empty for a run that has not begun, or has ended. */
    public Optional<R> hosted(String runId) {
        return executions.of(runId).map(execution -> execution.hosted);
    }

    /** As the scheduler's, but it also knows what holds up the commit. */
    public Optional<RunView> view(String runId) {
        return hosted(runId)
                .flatMap(run -> scheduler
                        .view(runId)
                        .map(view ->
                                run.commitWaitsFor().map(view::withWaitingFor).orElse(view)));
    }

    /** What a run waits for that has its turn, and has not begun. */
    public Optional<String> obstacleOf(String runId) {
        return Optional.of(ROOM).filter(_ -> withoutRoom.contains(runId));
    }

    static List<Run> openRuns(LedgerView view) {
        return Lists.join(view.remaking(), view.undecided());
    }

    private void begin(Run run, Execution execution) {
        if (executions
                .of(run.id())
                .filter(earlier -> earlier.number == execution.number())
                .isPresent()) {
            return;
        }
        if (run.state().isCommitted() && !host.isOfThisRelease(execution.plan())) {
            // It is planned anew first.
            return;
        }
        if (!room.admits(run.id(), run.priorityForSlots(), execution.plan().length)) {
            withoutRoom.add(run.id());
            return;
        }
        R hosted;
        try {
            hosted = host.open(run, execution);
        } catch (RuntimeException e) {
            executions.fail(
                    run.id(),
                    execution.number(),
                    e instanceof ReckonException known
                            ? known
                            : new ReckonException(ReckonException.Kind.DATA, "Internal error in the plan: " + e));
            return;
        }
        executions.put(new Started<>(run, execution.number(), hosted));
        StagePlan stages = hosted.stages();
        room.take(
                run.id(),
                run.priorityForSlots(),
                stages.sources().stream()
                        .mapToLong(source -> source.files().size())
                        .sum());
        List<RoundItem> agreed = execution.agreed().values().stream()
                .map(item -> new RoundItem(item.name(), item.digest(), item.choice()))
                .toList();
        boolean hasDeadline = run.state().isUndecided() && run.deadlineMillis() != 0;
        scheduler.start(
                new RunRequest(
                        stages, hosted.settings(), agreed, hasDeadline, run.priorityForSlots(), hosted.storedWork()),
                host.nowMillis());
    }

    private void end(Started<R> execution) {
        String runId = execution.run.id();
        host.ending(execution.hosted);
        scheduler.end(runId, host.nowMillis());
        executions.remove(runId);
        room.release(runId);
    }

    private void giveUp(Run run, String why) {
        executions.fail(run.id(), Command.Fail.ANY_EXECUTION, new ReckonException(ReckonException.Kind.TRANSIENT, why));
    }

    private String waitingFor(Run run) {
        return view(run.id())
                .map(RunView::waitingFor)
                .or(() -> host.read(view -> view.obstacleOf(run)))
                .or(() -> obstacleOf(run.id()))
                .orElse("its plan");
    }

    /** A run that waits for its turn counts as moving, since the runs before it have their own limits. */
    private void lookAtStandstills() {
        long now = host.nowMillis();
        List<Run> open = Lists.filter(host.read(LedgerView::undecided), run -> run.deadlineMillis() == 0);
        standstills.keepOnly(Lists.map(open, Run::id));
        for (Run run : open) {
            boolean isInLine = run.state() == Run.State.QUEUED
                    && host.read(view -> view.obstacleOf(run)).isPresent();
            long movedMillis = isInLine || withoutRoom.contains(run.id()) ? now : scheduler.movedMillis(run.id());
            host.read(view -> view.execution(run.id()))
                    .ifPresent(execution -> standstills.look(run.id(), execution.stillSinceMillis(), movedMillis, now));
        }
    }

    private final class StandstillEffects implements NotedStandstills.Host {
        @Override
        public void noteStandstill(String runId, long sinceMillis) {
            host.insist(new Command.StandStill(runId, term, sinceMillis), _ -> {});
        }

        @Override
        public void giveUp(String runId) {
            host.read(view -> view.runById(runId))
                    .ifPresent(run -> Director.this.giveUp(run, Standstill.gaveUp(waitingFor(run))));
        }
    }
}
