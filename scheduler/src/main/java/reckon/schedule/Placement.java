package reckon.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException.Kind;
import reckon.protocol.Lag;
import reckon.protocol.Order;
import reckon.protocol.RunShape.Spread;

/** Decides which worker runs which task. */
final class Placement {
    private final Run run;
    private final InputSources sources;
    private final Backlog backlog = new Backlog();
    private final NextTask next;
    /** Queued since the last {@link #offer}. */
    private final List<Task> fresh = new ArrayList<>();
    /** Tasks that no worker can run. */
    private final SequencedSet<Task> parked = new LinkedHashSet<>();

    private final List<Task> newlyParked = new ArrayList<>();
    private boolean hasNewWorker;

    Placement(Run run) {
        this.run = run;
        this.sources = new InputSources(run);
        this.next = new NextTask(run, backlog);
    }

    void queue(Task task) {
        task.inputBytes = run.bytesOver(task, Spread.PARTITIONED) + run.bytesOver(task, Spread.FORWARD);
        Member member = preferred(task);
        if (member == null && !task.barred.isEmpty()) {
            task.barred.clear();
            member = preferred(task);
        }
        if (member == null) {
            parked.add(task);
            newlyParked.add(task);
            return;
        }
        parked.remove(task);
        task.pullMillis = sources.pullMillis(task);
        backlog.add(task, member);
        fresh.add(task);
    }

    void unqueue(Task task) {
        backlog.remove(task);
        parked.remove(task);
    }

    void setMachines(Task task, List<String> machines) {
        boolean waits = task.queuedAt != null || parked.contains(task);
        unqueue(task);
        task.machines = machines;
        if (waits) {
            queue(task);
        }
    }

    int queuedAt(Member member) {
        return backlog.sizeAt(member);
    }

    /** The queued tasks for whose files the machine counts as a holder. */
    int queuedFor(String machine) {
        return backlog.onMachine(machine).size();
    }

    List<Task> unqueueAll(Member member) {
        return backlog.removeAll(member);
    }

    private @Nullable Member preferred(Task task) {
        if (task.machines != null) {
            return leastBusy(task, task.machines.stream().flatMap(machine -> run.members.onMachine(machine).stream()));
        }
        return run.forwardInput
                .holders(task)
                .filter(holder -> suits(task, holder))
                .findFirst()
                .orElseGet(() -> homeOrOther(task));
    }

    private @Nullable Member homeOrOther(Task task) {
        Member home = run.members.alive(run.homeOf(task));
        // A task that runs again must pull its input even at home.
        return home != null && suits(task, home) && !(task.result != null && wouldDrag(task, home))
                ? home
                : leastBusy(task, run.members.all().stream());
    }

    /** What a loss leaves to do is a wave or two, which is as slow as its slowest worker. So are the tasks that follow it there. */
    private static boolean wouldDrag(Task task, Member member) {
        return task.isHeavy() && member.speed.isBehind();
    }

    private @Nullable Member leastBusy(Task task, Stream<Member> members) {
        return members.filter(member -> suits(task, member))
                .min(Comparator.<Member, Boolean>comparing(member -> wouldDrag(task, member))
                        .thenComparingDouble(
                                member -> (member.load + backlog.sizeAt(member) + 1.0) / member.info.slots()))
                .orElse(null);
    }

    boolean suits(Task task, Member member) {
        return (run.isUsable(member) || (member.draining && fitsNotice(task, member))) && task.canRunOn(member);
    }

    /** A worker that drains runs only the tasks whose input it would have to hand over, which leaves it no more to send. */
    private boolean fitsNotice(Task task, Member member) {
        return run.forwardInput.isAt(task, member) && run.hasTimeFor(member, task.stage.times.usualSeconds(), 0);
    }

    void requeueUnsuited(Member member) {
        Task task;
        while ((task = backlog.firstOwn(member, each -> !suits(each, member))) != null) {
            backlog.remove(task);
            queue(task);
        }
    }

    /** Offers newly queued tasks to the workers that suit them best, and then what is left to idle ones. */
    void offer() {
        List<Task> offered = List.copyOf(fresh);
        fresh.clear();
        for (Task task : offered) {
            Member member = task.queuedAt;
            boolean isBetterElsewhere = member != null && member.speed.isSlow() && !task.isHeavy();
            if (member != null && member.hasFreeSlot() && isOpenTo(member) && !isBetterElsewhere) {
                assignIfAllowed(backlog.firstOwn(member), member);
            }
        }
        for (Task task : offered) {
            if (task.queuedAt != null && !task.isHeavy()) {
                Member thief = idleFor(task);
                if (thief != null) {
                    giveOne(thief, false);
                }
            }
        }
        for (Task task : offered) {
            Member member = task.queuedAt;
            if (member != null && mayPassOn(member) && isOpenTo(member)) {
                assignIfAllowed(backlog.firstOwn(member), member);
            }
        }
    }

    /** Whether the run is small, other runs keep it from the worker's slots, and the lane is free. */
    private boolean mayPassOn(Member member) {
        return run.smallness.holds()
                && member.passing == 0
                && !member.hasFreeSlot()
                && member.load + member.storing
                        > run.share(member).live.stream()
                                .filter(attempt -> !attempt.blocked)
                                .count();
    }

    /** The fastest idle worker that can run the task, is not known to be slow, and is not running it already. */
    @Nullable
    Member idleFor(Task task) {
        return idleFor(task, member -> !member.speed.isSlow() && (member.lag == Lag.NONE || !task.isHeavy()));
    }

    @Nullable
    Member idleFor(Task task, Predicate<Member> isWelcome) {
        Stream<Member> candidates = task.machines == null
                ? run.members.idle().stream()
                : task.machines.stream().flatMap(machine -> run.members.onMachine(machine).stream());
        return candidates
                .filter(member -> member.takesOrders() && member.hasFreeSlot() && isWelcome.test(member))
                .filter(member -> suits(task, member) && !run.isBarredFrom(member))
                .filter(member -> task.live.stream().noneMatch(attempt -> attempt.member.equals(member)))
                .limit(task.machines == null ? 1 : Long.MAX_VALUE)
                .min(Comparator.comparingDouble(member -> member.speed.slowness()))
                .orElse(null);
    }

    /**
     * Gives a worker one task, if it has room and there is one for it.
     *
     * @param staysBusy whether some run has plenty for it, so that a task which waited for a free slot would find none
     */
    boolean giveOne(Member member, boolean staysBusy) {
        if (backlog.size() == 0 || !isOpenTo(member)) {
            return false;
        }
        if (member.hasFreeSlot() || mayPassOn(member)) {
            return assignIfAllowed(next.of(member), member);
        }
        // One more than its slots saves a round trip, but near a stage's end it would wait while other workers idle.
        boolean mayQueue = staysBusy || run.isBarredFrom(member);
        return !member.hasQueue() && mayQueue && assignIfAllowed(next.of(member), member);
    }

    /**
     * Gives a busy worker the next task of a slot, whose bytes it can fetch meanwhile. The last tasks are kept back for
     * whoever is free first, since one that is moved is fetched twice.
     */
    boolean giveAhead(Member member) {
        return 2 * backlog.fetching() > run.members.aliveCount() * member.info.slots()
                && member.hasRoomAhead()
                && !member.speed.isSlow()
                && !run.smallness.holds()
                && !run.isBarredFrom(member)
                && isOpenTo(member)
                && assignIfAllowed(next.of(member), member);
    }

    /** Whether its tasks could have to wait behind those that another run sends ahead. */
    boolean competesFor(Member member) {
        return !run.isBarredFrom(member) && (hasBacklog() || uses(member));
    }

    boolean hasPlentyFor(Member member) {
        return backlog.sizeAt(member) > member.info.slots() && isOpenTo(member);
    }

    private boolean isOpenTo(Member member) {
        return !run.over
                && !run.attemptLimit.isPaused()
                && member.takesOrders()
                && (run.isUsable(member) || run.hasTimeFor(member, 0, 0))
                && (!run.isBarredFrom(member) || run.hasAllowance());
    }

    /** Whether it has a task on the worker, or one that waits for it. */
    boolean uses(Member member) {
        return backlog.sizeAt(member) > 0 || run.share(member).live.stream().anyMatch(Attempt::takesSlot);
    }

    private boolean assignIfAllowed(@Nullable Task first, Member member) {
        // What the blocked attempts wait for may be queued behind it.
        Task task = first != null && wouldHoard(first, member)
                ? backlog.firstOwn(member, other -> !wouldHoard(other, member))
                : first;
        if (task == null
                || (member.draining && !fitsNotice(task, member))
                || (task.isHeavy() && member.lag == Lag.AWAITED)) {
            return false;
        }
        backlog.remove(task);
        assign(task, member);
        return true;
    }

    /** Blocked attempts hold no slot, so one worker could collect a whole stage of them, and then run it alone. */
    private boolean wouldHoard(Task task, Member member) {
        int blocked = 0;
        int earliestStage = Integer.MAX_VALUE;
        for (Attempt attempt : run.share(member).live) {
            if (attempt.blocked) {
                blocked++;
                earliestStage = Math.min(earliestStage, attempt.task.stage.id);
            }
        }
        return blocked >= member.info.slots() && task.stage.id >= earliestStage;
    }

    void assign(Task task, Member member) {
        if (!run.attemptLimit.allowsAnother(task)) {
            run.fail(Kind.TRANSIENT, "Gave up on " + task + " after " + task.attempts + " attempts: " + lastNote(task));
            return;
        }
        task.attempts++;
        var attempt = new Attempt(run.members.nextAttemptId(), task, member, run.now);
        attempt.passes = mayPassOn(member);
        attempt.ahead = !member.hasFreeSlot() && !attempt.passes;
        attempt.copy = !task.live.isEmpty();
        attempt.restores = task.stored != null;
        run.open(attempt);
        run.forwardInput.assigned(attempt);
        List<Order.Input> inputs = attempt.restores
                ? List.of()
                : task.stage.shape.inputs().stream()
                        .map(edge -> sources.inputOf(edge, task, member))
                        .toList();
        run.members.send(
                member,
                new Order.Assign(
                        run.name,
                        attempt.id,
                        task.stage.id,
                        task.index,
                        Backlog.priority(task),
                        !attempt.redo,
                        inputs,
                        task.readsLateCopyOn(member) ? task.voucher : null,
                        task.stored,
                        run.smallness.holds(),
                        task.stage.fetches && !run.smallness.holds() && !attempt.restores && task.machines == null,
                        attempt.reuses));
    }

    private String lastNote(Task task) {
        return run.attempts.values().stream()
                .filter(attempt -> attempt.task.equals(task) && !attempt.note.isEmpty())
                .map(attempt -> attempt.note)
                .reduce("its output was lost each time", (_, later) -> later);
    }

    /** The run has more workers than the queues were made for, or other homes. */
    void requeue() {
        sources.reshaped();
        List<Task> queued = run.stages.stream()
                .flatMap(stage -> stage.tasks.stream())
                .filter(task -> task.queuedAt != null)
                .toList();
        queued.forEach(backlog::remove);
        run.rankStages();
        queued.forEach(this::queue);
    }

    void workerCame() {
        hasNewWorker = true;
    }

    /** Since the last call. */
    List<Task> newlyParked() {
        List<Task> tasks = Lists.filter(newlyParked, parked::contains);
        newlyParked.clear();
        return tasks;
    }

    void retryParked() {
        if (hasNewWorker) {
            hasNewWorker = false;
            List.copyOf(parked).forEach(this::queue);
        }
    }

    /** Whether the run could be made from its input with the workers that are here now. It would have no vouchers. */
    boolean couldStartAgain() {
        return run.members.aliveCount() > 0
                && run.stages.stream()
                        .flatMap(stage -> stage.tasks.stream())
                        .noneMatch(task -> areAllAway(task.pinnedOn));
    }

    private boolean areAllAway(@Nullable List<String> machines) {
        return machines != null && machines.stream().noneMatch(this::isMachineAlive);
    }

    @Nullable
    Task firstParked() {
        return parked.isEmpty() ? null : parked.getFirst();
    }

    String whyParked(Task task) {
        if (!areAllAway(task.machines)) {
            return "No worker that is in working order can run " + task;
        }
        return new InputFiles(run.request.plan(), task.stage.stage).whyUnreadable(task.index, this::isMachineAlive);
    }

    private boolean isMachineAlive(String machine) {
        return !run.members.onMachine(machine).isEmpty();
    }

    boolean hasBacklog() {
        return backlog.size() > 0;
    }
}
