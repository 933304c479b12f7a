package reckon.schedule;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Edge;
import reckon.protocol.Homes;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.Result;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;
import reckon.schedule.AttemptView.State;

/**
 * Knows who holds each task's output, and which tasks must run. Lost output is made again only when it is needed: at
 * once where the loss itself shows that, and otherwise when a consumer asks for it.
 */
final class Lineage {
    /** A worker that was only paused brings a lost choice back, which is cheaper than a restart. */
    private static final long CHOICE_WAIT_MILLIS = 3_000;

    private final Run run;
    private final Placement placement;
    private final Referrals referrals;
    private final Map<Task, Long> lostChoices = new LinkedHashMap<>();

    Lineage(Run run, Placement placement) {
        this.run = run;
        this.placement = placement;
        this.referrals = new Referrals(run);
    }

    /** Queues a task if it is wanted, could run, and is not running. */
    void consider(Task task) {
        if (!task.wanted || !task.stage.open || task.queuedAt != null || !task.live.isEmpty() || run.over) {
            return;
        }
        if (task.stage.chosenAttempt(task.index) != null) {
            lostChoices.putIfAbsent(task, run.now);
            return;
        }
        demandInputs(task);
        for (int edge : task.stored != null ? List.<Integer>of() : task.stage.shape.inputs()) {
            if (run.edge(edge).spread() == Spread.FORWARD
                    && run.producerOf(edge).tasks.get(task.index).holders.isEmpty()) {
                return;
            }
        }
        placement.queue(task);
    }

    /** Something needs the task's output, and nobody has it. */
    private void demand(Task task) {
        if (task.wanted && task.urgent) {
            return;
        }
        placement.unqueue(task);
        task.urgent = true;
        run.setWanted(task, true);
        consider(task);
    }

    private void demandInputs(Task task) {
        if (task.stored != null) {
            return;
        }
        Homes homes = run.shape.homes().get(task.stage.id);
        boolean hasLostHome =
                homes.current(task.index) != homes.first(task.index) || run.avoided.contains(run.homeOf(task));
        for (int id : task.stage.shape.inputs()) {
            EdgeShape edge = run.edge(id);
            StageState producers = run.producerOf(id);
            if (edge.spread() == Spread.FORWARD) {
                Task producer = producers.tasks.get(task.index);
                if (producer.holders.isEmpty() && (producer.result != null || task.urgent)) {
                    demand(producer);
                }
            } else if (edge.spread() == Spread.PARTITIONED && hasLostHome) {
                List.copyOf(producers.lost).forEach(this::demand);
                if (edge.mode() != Edge.Mode.DURABLE) {
                    List.copyOf(producers.partlyLost).forEach(this::demand);
                }
            }
        }
    }

    /** The worker is lost or excluded: moves its queue, and starts on what its unfinished partitions will need. */
    void displace(Member member) {
        placement.unqueueAll(member).forEach(this::consider);

        int place = run.shape.placeOf(member.address);
        for (StageState stage : place < 0 ? List.<StageState>of() : run.stages) {
            Homes homes = run.shape.homes().get(stage.id);
            for (Task task : stage.wanted == 0 ? List.<Task>of() : stage.tasks) {
                boolean wasFirst = homes.first(task.index) == place;
                if (task.wanted && (wasFirst || homes.current(task.index) == place)) {
                    demandInputs(task);
                    if (wasFirst && !member.alive && task.stored == null) {
                        demandStreamed(stage);
                    }
                }
            }
        }
    }

    /** Only at the moment of a loss: producers that finish later keep the blocks whose home is gone. */
    private void demandStreamed(StageState consumers) {
        for (int edge : consumers.shape.inputs()) {
            if (run.edge(edge).forgets()) {
                run.producerOf(edge).tasks.stream()
                        .filter(producer -> producer.result != null && !producer.hasWholeHolder())
                        .forEach(this::demand);
            }
        }
    }

    /** Forgets that a worker holds the output of these tasks. */
    void dropHolder(Member member, List<Task> tasks) {
        for (Task task : tasks) {
            run.share(member).held.remove(task);
            task.holders.removeIf(holder -> holder.member().equals(member));
        }
        tasks.forEach(this::noteIfLost);
    }

    private void noteIfLost(Task task) {
        Result result = task.result;
        if (hasOnlyDurableEdgesLeft(task)) {
            task.stage.partlyLost.add(task);
        }
        if (result == null
                || !task.holders.isEmpty()
                || task.stage.shape.outputs().isEmpty()) {
            return;
        }
        if (task.stage.choice && task.stage.item == null) {
            // Nothing has read it, so another attempt can still take its place.
            task.result = null;
            task.finished = null;
            task.stage.finished--;
            task.stage.inputRows -= result.report().inputRows();
            result.report().sent().forEach(sent -> run.edgeBytes[sent.edge()] -= sent.bytes());
            run.flows.remove(result);
            Attempt attempt = run.attempts.get(result.attempt());
            if (attempt != null) {
                attempt.state = State.LOST;
            }
            demand(task);
            return;
        }
        task.stage.lost.add(task);
        task.stage.hasLostOutput = true;
        if (forwardConsumers(task).stream()
                .anyMatch(consumer -> consumer.wanted && consumer.stored == null && !isRunning(consumer))) {
            demand(task);
        }
    }

    private boolean hasOnlyDurableEdgesLeft(Task task) {
        return !task.holders.isEmpty()
                && !task.hasWholeHolder()
                && task.stage.shape.outputs().stream()
                        .noneMatch(edge -> run.edge(edge).forgets());
    }

    private static boolean isRunning(Task task) {
        return task.live.stream().anyMatch(attempt -> attempt.state == State.RUNNING);
    }

    /** Returns false if the worker's copy is of no use, as for an attempt of a choice other than the one that counts. */
    boolean addHolder(Task task, Member member, Result result) {
        if (task.stage.choice && task.result != null && task.result.attempt() != result.attempt()) {
            return false;
        }
        var holder = new Task.Holder(member, result.attempt(), result.whole());
        if (!member.alive || run.exclusions.isUnreachable(member) || task.spent.contains(holder)) {
            return false;
        }
        if (!task.holders.contains(holder)) {
            task.holders.add(holder);
        }
        run.share(member).held.add(task);
        task.stage.lost.remove(task);
        if (holder.whole()) {
            task.stage.partlyLost.remove(task);
        }
        return true;
    }

    /** The task need not run now: stops its other attempts, and tells those that wait for it. */
    void satisfy(Task task) {
        run.setWanted(task, false);
        placement.unqueue(task);
        task.urgent = false;
        task.throttles = 0;
        lostChoices.remove(task);
        task.excused += task.live.size();
        List.copyOf(task.live).forEach(other -> run.cancel(other, State.OVERTAKEN, "another attempt was first"));
        announce(task);
    }

    /** Tells those that wait for the task's blocks. */
    void announce(Task task) {
        List<Task.Waiter> waiters = List.copyOf(task.waiters);
        task.waiters.clear();
        for (Task.Waiter waiter : waiters) {
            if (waiter.attempt().isLive()) {
                locate(waiter.attempt(), waiter.edge(), List.of(task));
            }
        }
        noteIfLost(task);
        forwardConsumers(task).forEach(this::consider);
    }

    List<Task> forwardConsumers(Task task) {
        List<Task> consumers = new ArrayList<>(0);
        for (int edge : task.stage.shape.outputs()) {
            if (run.edge(edge).spread() == Spread.FORWARD) {
                run.edge(edge).consumers().forEach(stage -> consumers.add(run.task(stage, task.index)));
            }
        }
        return consumers;
    }

    void missing(Attempt attempt, Report.Missing missing) {
        List<Task> all = run.producerOf(missing.edge()).tasks;
        Order.Source absent = missing.absent();
        for (int index = 0; absent != null && index < absent.attempts().length; index++) {
            Task producer = all.get(absent.producers()[index]);
            long made = absent.attempts()[index];
            producer.holders.stream()
                    .filter(holder ->
                            holder.attempt() == made && holder.member().address.equals(absent.address()))
                    .forEach(producer.spent::add);
            producer.holders.removeAll(producer.spent);
            noteIfLost(producer);
        }
        List<Task> producers = new ArrayList<>();
        for (int producer : missing.producers()) {
            producers.add(all.get(producer));
        }
        locate(attempt, missing.edge(), producers);
    }

    private void locate(Attempt attempt, int edge, List<Task> producers) {
        for (Task producer : producers) {
            if (producer.holders.isEmpty()) {
                producer.waiters.add(new Task.Waiter(attempt, edge));
                run.setBlocked(attempt, true);
                demand(producer);
            }
        }
        List<Order.Source> sources = referrals.sources(attempt, edge, producers);
        if (!sources.isEmpty()) {
            run.members.send(attempt.member, new Order.Located(run.name, attempt.id, edge, sources));
        }
    }

    /** Where a reader finds the output of those producers that have a holder. */
    static List<Order.Source> sources(List<Task> producers, Member reader) {
        Map<Member, List<Task>> byHolder = new LinkedHashMap<>();
        for (Task producer : producers) {
            if (!producer.holders.isEmpty()) {
                byHolder.computeIfAbsent(bestHolder(producer, reader).member(), _ -> new ArrayList<>())
                        .add(producer);
            }
        }
        List<Order.Source> sources = new ArrayList<>();
        byHolder.forEach((member, tasks) -> sources.add(new Order.Source(
                member.address,
                tasks.stream().mapToInt(task -> task.index).toArray(),
                tasks.stream()
                        .mapToLong(task -> bestHolder(task, reader).attempt())
                        .toArray())));
        return sources;
    }

    private static Task.Holder bestHolder(Task producer, Member reader) {
        Task.Holder best = producer.holders.getFirst();
        for (Task.Holder holder : producer.holders) {
            boolean isNearer = holder.whole() == best.whole() && holder.member().equals(reader);
            if (isNearer || (holder.whole() && !best.whole())) {
                best = holder;
            }
        }
        return best;
    }

    boolean isLastHolderOfAChoice(Member member) {
        return run.share(member).held.stream()
                .anyMatch(task -> task.stage.choice
                        && task.stage.item != null
                        && task.holders.stream()
                                .allMatch(holder -> holder.member().equals(member)));
    }

    /**
     * The agreed choices that are needed, once one has been gone for a while. A run that would have to wait for absent machines anyway
     * waits with its work, since they may bring the choice back.
     */
    List<Task> choicesLostForGood() {
        if (!lostChoices.isEmpty() && !placement.couldStartAgain()) {
            lostChoices.replaceAll((_, _) -> run.now);
        }
        return lostChoices.values().stream().anyMatch(sinceMillis -> run.now - sinceMillis > CHOICE_WAIT_MILLIS)
                ? List.copyOf(lostChoices.keySet())
                : List.of();
    }

    /** A proposal was rejected, so the stage's choices are open again. */
    void reopenChoices(StageState stage) {
        for (Task task : stage.tasks) {
            lostChoices.remove(task);
            stage.lost.remove(task);
            noteIfLost(task);
            consider(task);
        }
    }
}
