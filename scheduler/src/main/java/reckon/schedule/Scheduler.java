package reckon.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.plan.Priority;
import reckon.plan.ReckonException.Kind;
import reckon.plan.revise.Made;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.RunShape;
import reckon.protocol.Topology;

/**
 * Runs plans on workers for one leader, during one term. Every method is called on one thread, with the time in
 * milliseconds from a clock that never goes back, and none blocks.
 */
public final class Scheduler {
    /** How often {@link #tick} is to be called. Only time-outs wait for it. */
    public static final int TICK_MILLIS = 20;

    /** A new leader waits for workers to stop arriving, so that a run does not make its homes on the first few. */
    private static final long SETTLE_MILLIS = 300;

    private static final long LONGEST_SETTLE_MILLIS = 2_000;

    /** Each may need a handshake first. */
    private static final long SETTLE_MILLIS_A_WORKER = 5;

    /** Beyond these, an idle worker is offered work only when it speaks or a task is queued. */
    private static final int MOST_REFUSALS_A_TICK = 16;

    private static final long ASK_AGAIN_MILLIS = 300;

    /** By then a ledger that is behind has caught up, so the runs that only workers have are left-overs. */
    private static final long ORPHAN_MILLIS = 30_000;

    private static final int REMEMBERED_ENDS = 1_000;

    /** Of equal runs the one with the fewest attempts, so that a small run is not stuck behind a large one. */
    private static final Comparator<RunDriver> FIRST_SERVED = Comparator.<RunDriver, Boolean>comparing(
                    driver -> !driver.run.hasAllowance())
            .thenComparing(driver -> driver.run.priority(), Comparator.reverseOrder())
            .thenComparingInt(driver -> driver.run.live.size());

    /** A run that waits for workers, for its shape, or for the agreement on what it inherits. */
    private static final class Pending {
        final RunRequest request;
        final Standstill standstill;
        final @Nullable Legacy legacy;
        final Lookout lookout;
        long askedMillis = Long.MIN_VALUE / 2;
        int asks;

        /** As a worker that holds the run has told it. */
        @Nullable
        RunShape shape;

        Pending(RunRequest request, @Nullable Legacy legacy, Lookout lookout, long now) {
            this.lookout = lookout;
            this.legacy = legacy;
            this.request = request;
            this.standstill = new Standstill(request.hasDeadline(), now);
        }
    }

    private final String address;
    private final Effects effects;
    private final Topology topology;
    private final Membership members;
    private final StrandedWorkers stranded;
    private final Introductions introductions;
    private final Precedence precedence;
    private final long startMillis;
    private final Map<String, Pending> pending = new LinkedHashMap<>();
    private final Map<String, RunDriver> runs = new LinkedHashMap<>();
    private final SequencedSet<String> ended = new LinkedHashSet<>();
    private long now;
    private long tickMillis;

    /** @param address this leader's, which workers send to */
    public Scheduler(String address, long term, Topology topology, long nowMillis, Effects effects) {
        this.address = address;
        this.topology = topology;
        this.effects = effects;
        this.members = new Membership(address, term, effects, new WorkerEvents());
        this.introductions = new Introductions(members, topology, nowMillis);
        this.stranded = new StrandedWorkers(members, effects, nowMillis);
        this.precedence = new Precedence(members, address);
        this.startMillis = nowMillis;
        this.tickMillis = nowMillis;
        this.now = nowMillis;
    }

    /** A scheduler of the same term that knows no worker and no run, to replace one that has thrown. */
    public Scheduler successor(long nowMillis) {
        var next = new Scheduler(address, members.term(), topology, nowMillis, effects);
        next.members.countOnFrom(members);
        return next;
    }

    /** Starts a run, or takes it over with the work that its workers hold. An earlier execution of it is ended. */
    public void start(RunRequest request, long nowMillis) {
        setTime(nowMillis);
        if (runs.containsKey(request.name()) || pending.containsKey(request.name())) {
            return;
        }
        Legacy legacy = driver(request.runId())
                .flatMap(RunDriver::legacy)
                .filter(left -> left.isFor(request))
                .orElse(null);
        boolean trusts =
                driver(request.runId()).map(RunDriver::trustsStoredWork).orElse(true);
        var lookout = new Lookout(trusts ? request.stored() : StoredWork.NONE, now);
        boolean isSequel = driver(request.runId()).isPresent();
        if (legacy == null) {
            end(request.runId(), nowMillis);
        } else {
            runs.remove(legacy.name());
            legacy.propose(request, List.of());
        }
        ended.remove(request.runId());

        pending.put(request.name(), new Pending(request, legacy, lookout, now));
        beginPending();
        if (isSequel || pending.containsKey(request.name())) {
            lookout.lookNow(now);
        }
        precedence.arrived(request.priority());
        precedence.tick(going(), now);
        dispatch(null);
    }

    /** A run is about to be planned. For a moment, lower runs start no task on the processors that workers share with the leader. */
    public void expect(Priority priority, long nowMillis) {
        setTime(nowMillis);
        precedence.expect(priority, now);
        precedence.tick(going(), now);
    }

    /** The ledger's verdicts on a proposal, by the items' names. A rejected item is proposed again. */
    public void decided(String runId, int execution, List<String> accepted, List<String> rejected, long nowMillis) {
        setTime(nowMillis);
        driver(runId)
                .filter(driver -> driver.run.request.execution() == execution && !driver.run.over)
                .ifPresent(driver -> driver.decided(accepted, rejected));
        for (Pending run : pending.values()) {
            if (run.legacy != null && run.request.runId().equals(runId) && run.request.execution() == execution) {
                run.legacy.propose(run.request, accepted);
            }
        }
        dispatch(null);
    }

    /**
     * Stops an execution so that one with a revised plan can follow it, which inherits the stages that both plans share.
     * False if it has finished, failed for anything but memory, or asked for a restart: then the plan must stay.
     */
    public boolean halt(String runId, int execution, long nowMillis) {
        setTime(nowMillis);
        return driver(runId)
                .filter(driver -> driver.run.request.execution() == execution)
                .map(RunDriver::halt)
                .orElse(false);
    }

    /** Empty until the run has begun. It takes time in proportion to the stages. */
    public Optional<Made> made(String runId) {
        return driver(runId).map(RunDriver::made);
    }

    /** When the run last moved, or waited only for other runs' tasks. It is 0 if this execution never has. */
    public long movedMillis(String runId) {
        return driver(runId).map(RunDriver::movedMillis).orElse(0L);
    }

    /** Stops a run in any state, and has the workers drop it. */
    public void end(String runId, long nowMillis) {
        setTime(nowMillis);
        pending.values().removeIf(run -> run.request.runId().equals(runId));
        driver(runId).ifPresent(driver -> {
            driver.end();
            runs.remove(driver.run.name);
            members.broadcast(new Order.End(driver.run.name));
        });
        ended.addLast(runId);
        if (ended.size() > REMEMBERED_ENDS) {
            ended.removeFirst();
        }
    }

    public void receive(Message message, long nowMillis) {
        setTime(nowMillis);
        if (message instanceof Message.Probe probe) {
            members.probed(probe.from(), now);
        } else if (message instanceof Message.Stranded(String worker)) {
            stranded.heard(worker, now);
        } else if (message instanceof Message.FromWorker fromWorker) {
            members.receive(fromWorker, now);
            dispatch(members.alive(fromWorker.from()));
        }
    }

    /** A connection to or from this address has closed. */
    public void closed(String address, long nowMillis) {
        setTime(nowMillis);
        Member member = members.alive(address);
        if (member != null) {
            members.lose(member, "the connection to worker " + member.info.id() + " closed", now);
            dispatch(null);
        }
    }

    public void tick(long nowMillis) {
        setTime(nowMillis);
        members.tick(now, Math.max(0, now - tickMillis - 2 * TICK_MILLIS));
        if (now / 60_000 != tickMillis / 60_000) {
            members.prune(now);
        }
        tickMillis = now;
        stranded.tick(now);
        if (runs.isEmpty() && pending.isEmpty()) {
            introductions.tick(now);
        }
        beginPending();
        going().forEach(RunDriver::tick);
        precedence.tick(going(), now);
        dismissDrained();
        dispatch(null);
        if (going().stream().anyMatch(driver -> driver.placement().hasBacklog())) {
            fillIdle();
        }
        going().forEach(RunDriver::balance);
    }

    private void dismissDrained() {
        List<Member> draining =
                members.alive().stream().filter(member -> member.draining).toList();
        if (draining.isEmpty()) {
            return;
        }
        Set<Member> needed = new HashSet<>();
        going().forEach(driver -> needed.addAll(driver.stillNeeded(draining)));
        for (Member member : draining) {
            boolean awaitsTakeOver = member.runs.stream().anyMatch(pending::containsKey);
            if (!needed.contains(member)
                    && !awaitsTakeOver
                    && member.inSession
                    && member.dismissedSession != member.session) {
                member.dismissedSession = member.session;
                members.send(member, new Order.Dismiss());
            }
        }
    }

    private void fillIdle() {
        int refusals = 0;
        for (Member member : List.copyOf(members.idle())) {
            int load = member.load;
            fill(member);
            if (member.load == load && ++refusals == MOST_REFUSALS_A_TICK) {
                return;
            }
        }
    }

    /** Whether the workers of a new leader have stopped arriving. */
    public boolean hasSettled() {
        return now - members.lastJoinMillis() >= SETTLE_MILLIS + 2L * members.heartbeatMillis()
                || now - startMillis >= LONGEST_SETTLE_MILLIS + SETTLE_MILLIS_A_WORKER * members.aliveCount();
    }

    public List<WorkerView> workers() {
        return members.views();
    }

    /** The tasks that are running or could start now. A run that waits for its first worker counts as one. */
    public int slotsWanted() {
        return pending.size()
                + runs.values().stream()
                        .flatMap(driver -> driver.run.stages.stream())
                        .filter(stage -> stage.open)
                        .mapToInt(stage -> stage.wanted)
                        .sum();
    }

    /** Empty for a run that was not started, or has been ended. It takes time in proportion to the tasks. */
    public Optional<RunView> view(String runId) {
        if (pending.values().stream().anyMatch(run -> run.request.runId().equals(runId))) {
            return Optional.of(
                    new RunView(0, RunSummary.WORKERS, List.of(), new RunFigures(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)));
        }
        return driver(runId).map(driver -> RunSummary.view(driver.run, driver.waitingFor()));
    }

    /** Every attempt of the run that this leader knows of, in the order in which it learnt of them. */
    public List<AttemptView> timeline(String runId) {
        return driver(runId).stream()
                .flatMap(driver -> driver.run.attempts.values().stream())
                .map(Attempt::view)
                .toList();
    }

    private void setTime(long nowMillis) {
        now = nowMillis;
        runs.values().forEach(driver -> driver.run.now = nowMillis);
    }

    private Optional<RunDriver> driver(String runId) {
        return runs.values().stream()
                .filter(driver -> driver.run.request.runId().equals(runId))
                .findFirst();
    }

    private List<RunDriver> going() {
        List<RunDriver> going = new ArrayList<>(runs.values());
        going.removeIf(driver -> driver.run.over);
        return going;
    }

    private void dispatch(@Nullable Member speaker) {
        going().forEach(driver -> driver.placement().offer());
        if (speaker != null) {
            fill(speaker);
        }
    }

    private void fill(Member member) {
        List<RunDriver> going = going();
        do {
            going.sort(FIRST_SERVED);
        } while (giveOne(member, going) || giveAhead(member, going));
    }

    private static boolean giveOne(Member member, List<RunDriver> inTurn) {
        boolean staysBusy =
                inTurn.stream().anyMatch(driver -> driver.placement().hasPlentyFor(member));
        return inTurn.stream().anyMatch(driver -> driver.placement().giveOne(member, staysBusy));
    }

    /** A worker takes its waiting jobs by their stages' ranks, so a long queue would be unfair to another run. */
    private static boolean giveAhead(Member member, List<RunDriver> going) {
        List<Placement> wanting = going.stream()
                .map(RunDriver::placement)
                .filter(placement -> placement.competesFor(member))
                .limit(2)
                .toList();
        return wanting.size() == 1 && wanting.getFirst().giveAhead(member);
    }

    private void beginPending() {
        takeOverTogether();
        for (Pending run : List.copyOf(pending.values())) {
            String name = run.request.name();
            List<Member> holders = members.all().stream()
                    .filter(member -> member.alive && member.runs.contains(name))
                    .toList();
            if (run.standstill.isTooLong(now)) {
                pending.remove(name);
                effects.failed(
                        run.request.runId(),
                        run.request.execution(),
                        Kind.TRANSIENT,
                        Standstill.gaveUp(RunSummary.WORKERS));
            } else if (run.legacy != null) {
                if (run.legacy.isAgreed() && !members.roster().isEmpty()) {
                    begin(run.legacy.agreedIn(run.request), run.lookout, newShape(run.request))
                            .inherit(run.legacy);
                }
            } else if (holders.isEmpty() && hasSettled() && !members.roster().isEmpty()) {
                begin(run.request, run.lookout, newShape(run.request)).beginAfresh();
            } else if (!holders.isEmpty() && now - run.askedMillis >= ASK_AGAIN_MILLIS) {
                run.askedMillis = now;
                members.send(holders.get(run.asks++ % holders.size()), new Order.SendShape(name));
            }
        }
    }

    /** A take-over opens new sessions, which drops the answers that are under way, and costs every worker an inventory. */
    private void takeOverTogether() {
        List<Pending> asked =
                pending.values().stream().filter(run -> run.asks > 0).toList();
        if (asked.stream().allMatch(run -> run.shape != null)
                || asked.stream().anyMatch(run -> run.shape != null && now - run.askedMillis >= ASK_AGAIN_MILLIS)) {
            for (Pending run : asked) {
                if (run.shape != null) {
                    begin(run.request, run.lookout, run.shape).takeOver();
                }
            }
        }
    }

    private RunShape newShape(RunRequest request) {
        return RunShape.of(request.name(), members.term(), members.roster(), request.plan(), topology);
    }

    private RunDriver begin(RunRequest request, Lookout lookout, RunShape shape) {
        var driver = new RunDriver(new Run(request, shape, topology, members, effects, now), lookout);
        pending.remove(request.name());
        runs.put(request.name(), driver);
        return driver;
    }

    private final class WorkerEvents implements Membership.Listener {
        @Override
        public void attached(Member member, Report.Inventory inventory) {
            for (RunDriver driver : going()) {
                driver.attached(
                        member,
                        inventory.holdings().stream()
                                .filter(holding -> holding.run().equals(driver.run.name))
                                .findFirst()
                                .orElse(null));
            }
            endLeftOvers(member);
        }

        @Override
        public void reported(Member member, Report report) {
            if (report instanceof Report.Heartbeat heartbeat) {
                member.runs = heartbeat.runs();
                member.lag = heartbeat.lag();
                members.answerHeartbeat(member);
                endLeftOvers(member);
            } else if (report instanceof Report.Draining(long leftMillis)) {
                member.leavesMillis = now + leftMillis;
                member.draining = true;
                going().forEach(driver -> driver.drains(member));
            } else if (report instanceof Report.InRun inRun) {
                RunDriver driver = runs.get(inRun.run());
                Pending waiting = pending.get(inRun.run());
                if (driver != null && !driver.run.over) {
                    driver.reported(member, inRun);
                } else if (report instanceof Report.Stored stored) {
                    going().forEach(other ->
                            other.storedElsewhere(stored.stage().name()));
                    pending.values().forEach(other -> other.lookout.lookAgain(now));
                } else if (waiting != null && report instanceof Report.Shape shape) {
                    waiting.shape = shape.shape();
                    takeOverTogether();
                }
            }
        }

        @Override
        public void lost(Member member, String cause) {
            going().forEach(driver -> driver.lost(member, cause));
        }

        private void endLeftOvers(Member member) {
            for (String name : member.runs) {
                if (!runs.containsKey(name)
                        && !pending.containsKey(name)
                        && pending.values().stream()
                                .noneMatch(run ->
                                        run.legacy != null && run.legacy.name().equals(name))) {
                    String runId = RunRequest.runIdOf(name);
                    if (ended.contains(runId)
                            || driver(runId).isPresent()
                            || (now - startMillis > ORPHAN_MILLIS && !effects.isRunning(runId))) {
                        members.send(member, new Order.End(name));
                    }
                }
            }
        }
    }
}
