package reckon.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reckon.plan.NewSeries;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.plan.Stage;
import reckon.protocol.Order;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;
import reckon.protocol.Topology;
import reckon.schedule.AttemptView.State;
import reckon.schedule.policy.CheckpointPrice;
import reckon.schedule.policy.Exclusions;
import reckon.schedule.policy.LossRate;
import reckon.schedule.policy.Notice;
import reckon.schedule.policy.Smallness;

/** The state of one execution of a run, which {@link RunDriver} and its parts share. It is linear in the tasks. */
final class Run {
    private static final int FEW_SCAN_TASKS = 8;

    /** What a stage adds to a chain however little it does. */
    private static final double HOP_SECONDS = 0.05;

    /** What one worker does and has. */
    static final class Share {
        final Set<Attempt> live = new LinkedHashSet<>();
        /** The tasks of which it is, or was, a holder. */
        final Set<Task> held = new LinkedHashSet<>();
        /** While it drains: the output that it alone has, and that readers have yet to get. */
        long unreadBytes;
    }

    final RunRequest request;
    final String name;

    final Membership members;
    final Effects effects;
    final List<StageState> stages = new ArrayList<>();
    final SortedSet<String> avoided = new TreeSet<>();
    final Exclusions<Member> exclusions = new Exclusions<>();
    final LossRate<Member> losses;
    final AttemptLimit attemptLimit = new AttemptLimit(this);
    final CheckpointPrice checkpointPrice = new CheckpointPrice();
    final Smallness smallness;
    final Paces paces = new Paces(this);
    final ForwardInput forwardInput = new ForwardInput(this);
    final Roster roster;
    final Tallies tallies;
    final NewSeries newSeries;
    /** The bytes of the accepted attempts' blocks, by edge. */
    final long[] edgeBytes;

    final Flows flows;

    /** It may hold so many slots even on workers that higher runs have reserved. */
    int allowedSlots;

    final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    final Set<Attempt> live = new LinkedHashSet<>();
    private final Map<Member, Share> shares = new LinkedHashMap<>();
    private long closedMillis;

    /** Some of its tasks have been found in the store, or put there. */
    boolean hasStoredWork;

    /** Its digests have disagreed, which may be the fault of that work. */
    boolean distrustsStoredWork;

    RunShape shape;
    long now;
    long shuffledBytes;
    final Fetches fetches = new Fetches();
    int rounds;
    /** It has finished, failed, been halted or asked for a restart, and only waits to be ended. */
    boolean over;
    /** The stage for whose lack of memory it has failed. Another plan may still do. */
    @Nullable
    StageState shortOfMemory;

    Run(RunRequest request, RunShape shape, Topology topology, Membership members, Effects effects, long now) {
        this.request = request;
        this.name = request.name();
        this.shape = shape;
        this.members = members;
        this.effects = effects;
        this.now = now;
        this.losses = new LossRate<>(now);
        this.roster = new Roster(this, topology);
        avoided.addAll(shape.avoided());
        this.tallies = new Tallies(this);
        this.newSeries = new NewSeries(
                request.settings().project(), request.settings().series().keySet());
        this.edgeBytes = new long[shape.edges().size()];
        this.flows = new Flows(shape.edges().size());
        for (Stage stage : request.plan().stages()) {
            var files = new InputFiles(request.plan(), stage);
            var state = new StageState(stage, shape.stages().get(stage.id()), files.areInBucket(request.settings()));
            for (int task = 0; task < stage.tasks(); task++) {
                state.tasks.add(new Task(state, task, files.machines(task)));
            }
            stages.add(state);
        }
        rankStages();
        smallness = new Smallness(
                stages.stream().mapToDouble(StageState::estimatedSeconds).sum());
    }

    /**
     * The stage with the longest chain behind it goes first, and of equals the smaller. But a scan of few tasks goes before
     * all, since it delays nothing and its count may revise the plan. No task may be queued.
     */
    void rankStages() {
        double[] followingSeconds = new double[stages.size()];
        for (StageState stage : stages.reversed()) {
            double seconds = HOP_SECONDS
                    + stage.stage.taskSeconds()
                            * Math.ceilDiv(
                                    stage.tasks.size(),
                                    Math.max(1, shape.roster().size()));
            for (int edge : stage.shape.inputs()) {
                int producer = edge(edge).producer();
                followingSeconds[producer] = Math.max(followingSeconds[producer], followingSeconds[stage.id] + seconds);
            }
        }
        List<StageState> ranked = stages.stream()
                .sorted(Comparator.<StageState, Boolean>comparing(stage -> stage.tasks.size() > FEW_SCAN_TASKS
                                || !stage.shape.inputs().isEmpty())
                        .thenComparingDouble(stage -> -followingSeconds[stage.id])
                        .thenComparingDouble(StageState::estimatedSeconds))
                .toList();
        for (int rank = 0; rank < ranked.size(); rank++) {
            ranked.get(rank).rank = rank;
        }
    }

    EdgeShape edge(int id) {
        return shape.edges().get(id);
    }

    StageState producerOf(int edge) {
        return stages.get(edge(edge).producer());
    }

    Task task(int stage, int index) {
        return stages.get(stage).tasks.get(index);
    }

    String homeOf(Task task) {
        return shape.home(task.stage.id, task.index).address();
    }

    String firstHomeOf(Task task) {
        return shape.roster()
                .get(shape.homes().get(task.stage.id).first(task.index))
                .address();
    }

    Share share(Member member) {
        return shares.computeIfAbsent(member, _ -> new Share());
    }

    boolean isUsable(Member member) {
        return member.alive && !member.draining && !avoided.contains(member.address);
    }

    /** Whether a worker that drains, and so is not usable, could run such a task and still hand over so many bytes. */
    boolean hasTimeFor(Member member, double taskSeconds, long bytes) {
        return member.alive
                && member.draining
                && !exclusions.isExcluded(member)
                && new Notice(member.leavesMillis - now, member.info.slots(), member.speed.slowness())
                        .hasTimeFor(taskSeconds, bytes);
    }

    long bytesOver(Task task, Spread spread) {
        long bytes = 0;
        for (int edge : task.stage.shape.inputs()) {
            bytes += edge(edge).spread() == spread ? edgeBytes[edge] : 0;
        }
        return bytes / task.stage.tasks.size();
    }

    Priority priority() {
        return request.priority();
    }

    boolean isBarredFrom(Member member) {
        return mustLeave(member) || (!smallness.holds() && member.expected.isAbove(priority()));
    }

    boolean mustLeave(Member member) {
        return !smallness.holds() && member.reservedFor.isAbove(priority());
    }

    boolean hasAllowance() {
        return allowedSlots > 0 && live.stream().filter(Attempt::takesSlot).count() < allowedSlots;
    }

    void setWanted(Task task, boolean wanted) {
        task.stage.wanted += Boolean.compare(wanted, task.wanted);
        task.wanted = wanted;
    }

    /** Makes a new attempt live, or one that was given up for lost. */
    void open(Attempt attempt) {
        attempts.put(attempt.id, attempt);
        attempt.task.stage.begin(shape.id());
        attempt.state = attempt.startedMillis < 0 ? State.WAITING : State.RUNNING;
        attempt.endedMillis = -1;
        attempt.note = "";
        live.add(attempt);
        attempt.task.live.add(attempt);
        share(attempt.member).live.add(attempt);
        count(attempt, 1);
    }

    /** What this leader has seen its tasks take so far. A small run may wait long among others, and still have little of this. */
    long workedMillis() {
        return closedMillis
                + live.stream().mapToLong(attempt -> attempt.workedMillis(now)).sum();
    }

    void close(Attempt attempt, State state, String note) {
        closedMillis += attempt.workedMillis(now);
        setBlocked(attempt, false);
        attempt.state = state;
        attempt.note = note;
        attempt.endedMillis = now;
        live.remove(attempt);
        attempt.task.live.remove(attempt);
        share(attempt.member).live.remove(attempt);
        count(attempt, -1);
    }

    private void count(Attempt attempt, int sign) {
        if (attempt.isStoring()) {
            members.addStoring(attempt.member, sign, now);
        } else if (!attempt.blocked) {
            seat(attempt, sign);
        }
    }

    private void seat(Attempt attempt, int sign) {
        if (attempt.passes) {
            attempt.member.passing += sign;
        } else {
            members.addLoad(attempt.member, sign, now);
        }
    }

    /** Its worker has the last word on where it runs. */
    void setPasses(Attempt attempt, boolean passes) {
        if (attempt.passes != passes) {
            count(attempt, -1);
            attempt.passes = passes;
            count(attempt, 1);
        }
    }

    void cancel(Attempt attempt, State state, String note) {
        close(attempt, state, note);
        members.send(attempt.member, new Order.Cancel(name, attempt.id));
    }

    void setStoring(Attempt attempt) {
        setBlocked(attempt, false);
        if (!attempt.isStoring()) {
            attempt.storingMillis = now;
            members.addStoring(attempt.member, 1, now);
            seat(attempt, -1);
        }
    }

    void setBlocked(Attempt attempt, boolean blocked) {
        if (attempt.blocked != blocked && !attempt.isStoring()) {
            attempt.blocked = blocked;
            seat(attempt, blocked ? -1 : 1);
        }
    }

    /** Cancels all attempts. Returns false if the run was over already. */
    boolean stop() {
        boolean wasGoing = !over;
        over = true;
        List.copyOf(live).forEach(attempt -> cancel(attempt, State.OVERTAKEN, "the run is over"));
        return wasGoing;
    }

    void note(String text) {
        effects.note("Run " + request.runId() + ": " + text);
    }

    void fail(ReckonException.Kind kind, String cause) {
        if (stop()) {
            effects.failed(request.runId(), request.execution(), kind, cause);
        }
    }
}
