package reckon.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.plan.Fold;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.protocol.Lag;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.RelayTree;
import reckon.protocol.Report;
import reckon.protocol.WorkerInfo;

/**
 * All of a worker's decisions. Every method is called on one thread, with the time in milliseconds from a clock that
 * never goes back, and none blocks; that thread also makes the heartbeats, so it must do no I/O and run no task.
 */
public final class WorkerCore {
    /** How often {@link #tick} is to be called. Only heartbeats and time-outs wait for it. */
    public static final int TICK_MILLIS = 50;

    /** So many jobs for each slot may be storing their files before no further one starts. */
    public static final int STORING_A_SLOT = 4;

    /** Blocks that only a loss of both durable copies would need are kept while no more of their memory is in use. */
    public static final double ROOMY_SHARE = 0.75;

    private static final long PLAN_PATIENCE_MILLIS = 1_000;
    private static final int REMEMBERED_ENDS = 1_000;

    /** Orders that overtook their run's plan. */
    private static final class Early {
        final List<Order.InRun> orders = new ArrayList<>();
        long askedMillis;

        Early(long now) {
            askedMillis = now;
        }
    }

    private final WorkerEffects effects;
    private final Session session;
    private final Slots slots;
    private final Hangs hangs;
    private final Map<String, WorkerRun> runs = new LinkedHashMap<>();
    private final Map<String, Early> early = new LinkedHashMap<>();
    /** A plan that is relayed late must not bring these back. */
    private final SequencedSet<String> ended = new LinkedHashSet<>();

    private @Nullable Departure departure;

    public WorkerCore(WorkerInfo worker, List<String> coordinators, long nowMillis, WorkerEffects effects) {
        this.effects = effects;
        this.session = new Session(worker, coordinators, effects, nowMillis);
        this.slots = new Slots(worker.slots(), effects);
        this.hangs = new Hangs(session, effects);
    }

    /**
     * Whether it comes from a coordinator that this worker was given, or has heard of from those. The leader of a ledger
     * that has been replaced may still run, and invite the addresses in its runs' rosters with a higher term.
     */
    public boolean mayFollow(Message.Invite invite) {
        return session.knows(invite.leader());
    }

    /** @param pages the payloads of {@link PeerMessage.Blocks}, stored; the core owns them from now on */
    public void receive(Message message, List<Page> pages, long nowMillis) {
        session.setClock(nowMillis);
        switch (message) {
            case Message.Probe _, Message.Stranded _, Message.FromWorker _ -> {}
            case Message.Coordinators members -> session.learn(members);
            case Message.Invite invite -> {
                if (mayFollow(invite) && session.accept(invite)) {
                    openSession();
                }
            }
            case Message.FromLeader fromLeader -> {
                if (session.accept(fromLeader)) {
                    obey(fromLeader.order());
                }
            }
            case Message.Relay relay -> relay(relay);
            case Message.Receiving(String from) -> markMoving(from);
            case Message.Ping ping ->
                effects.send(ping.from(), new Message.Pong(session.worker.address(), ping.test()));
            case Message.Pong pong -> session.links.answered(pong);
            case PeerMessage peerMessage -> receiveFromPeer(peerMessage, pages);
        }
        slots.fill(runs.values());
    }

    /** More of a message from this worker has arrived, but not all of it. Both ends then know that the link is only slow. */
    public void arriving(String from, long nowMillis) {
        session.setClock(nowMillis);
        markMoving(from);
        effects.send(from, new Message.Receiving(session.worker.address()));
    }

    private void markMoving(String address) {
        runs.values().forEach(run -> run.context.markMoving(address));
    }

    /** In place of {@link #receive}, for blocks whose pages could not be stored. */
    public void couldNotStore(PeerMessage.Blocks blocks, ReckonException failure, long nowMillis) {
        session.setClock(nowMillis);
        refuse(blocks);
        WorkerRun run = runs.get(blocks.run());
        if (run != null) {
            // Whatever is wrong with the disk, this worker cannot be a home.
            run.diskFull(failure.getMessage());
        }
    }

    /** The job has left its slot with files that are not durable yet. It still ends as finished or failed. */
    public void computed(Job job, TaskReport withoutFiles, long taskMillis, long nowMillis) {
        session.setClock(nowMillis);
        slots.vacated(job).computed(job, withoutFiles, taskMillis);
        slots.fill(runs.values());
    }

    public void finished(Job job, TaskReport report, long taskMillis, long nowMillis) {
        session.setClock(nowMillis);
        WorkerRun run = slots.returned(job);
        run.finished(job, report, taskMillis);
        returnedTo(run);
    }

    public void failed(Job job, ReckonException.Kind kind, String cause, long nowMillis) {
        session.setClock(nowMillis);
        WorkerRun run = slots.returned(job);
        run.failed(job, kind, cause);
        returnedTo(run);
    }

    /** @param cpuMillis what an idle worker would need for the step. Here it shared its core with a task. */
    public void folded(FoldStep step, Fold.Outcome outcome, long cpuMillis, long nowMillis) {
        session.setClock(nowMillis);
        WorkerRun run = step.owner;
        run.folding.ended(step, outcome, cpuMillis);
        returnedTo(run);
    }

    /** @param failure null if the blocks are on the disk */
    public void synced(String runName, long attempt, @Nullable String failure, long nowMillis) {
        session.setClock(nowMillis);
        WorkerRun run = runs.get(runName);
        if (run != null) {
            if (failure != null) {
                run.diskFull(failure);
            }
            run.synced(attempt, failure == null);
        }
    }

    /** @param place by which a restoring attempt finds it; null if it was not stored */
    public void stored(Checkpoint checkpoint, @Nullable String place, long uploadMillis, long nowMillis) {
        session.setClock(nowMillis);
        session.report(checkpoint.close(place, uploadMillis));
    }

    public void examined(Report.InRun answer, long nowMillis) {
        session.setClock(nowMillis);
        session.report(answer);
    }

    /** Messages to this address may have been lost. */
    public void disconnected(String address, long nowMillis) {
        session.setClock(nowMillis);
        session.disconnected(address);
        runs.values().forEach(run -> run.disconnected(address));
    }

    /** The names of the runs that have not ended. */
    public Set<String> openRuns() {
        return Collections.unmodifiableSet(runs.keySet());
    }

    public void tick(long nowMillis) {
        session.setClock(nowMillis);
        session.tick(() -> new Report.Heartbeat(List.copyOf(runs.keySet()), lag()));
        runs.values().forEach(WorkerRun::tick);
        session.links.tick();
        hangs.tick(slots.executing());
        if (departure != null
                && departure.isDue(!runs.isEmpty(), runs.values().stream().anyMatch(WorkerRun::isSending))) {
            effects.drained();
        }
        early.forEach((name, waiting) -> {
            if (session.now() - waiting.askedMillis > PLAN_PATIENCE_MILLIS) {
                waiting.askedMillis = session.now();
                session.report(new Report.NeedPlan(name));
            }
        });
        slots.fill(runs.values());
    }

    private Lag lag() {
        return runs.values().stream().map(WorkerRun::lag).max(Lag::compareTo).orElse(Lag.NONE);
    }

    /** Tells the leader, hands over what is still needed, and calls {@link WorkerEffects#drained} within the notice. */
    public void drain(long nowMillis, long noticeMillis) {
        session.setClock(nowMillis);
        if (departure == null) {
            departure = new Departure(session, noticeMillis);
            session.report(departure.report());
        }
    }

    /** Cancels every job and frees every page. */
    public void close() {
        List.copyOf(runs.keySet()).forEach(this::end);
    }

    private void openSession() {
        early.clear();
        session.report(new Report.Inventory(
                session.worker, runs.values().stream().map(WorkerRun::holding).toList(), departure != null));
        if (departure != null) {
            session.report(departure.report());
        }
        runs.values().forEach(WorkerRun::sessionOpened);
    }

    private void obey(Order order) {
        switch (order) {
            case Order.Pulse pulse -> session.setPace(pulse);
            case Order.Meet meet -> effects.keepConnected(meet.neighbours());
            case Order.TestLinks test -> session.links.begin(test);
            case Order.Echo echo -> session.links.echoed(echo);
            case Order.Dismiss _ -> {
                if (departure != null) {
                    departure.dismiss();
                }
            }
            case Order.Begin begin -> begin(begin);
            case Order.Inherit inherit -> inherit(inherit);
            case Order.End end -> end(end.run());
            case Order.InRun inRun -> {
                WorkerRun run = runs.get(inRun.run());
                if (run != null) {
                    run.obey(inRun);
                } else {
                    early.computeIfAbsent(inRun.run(), _ -> new Early(session.now()))
                            .orders
                            .add(inRun);
                }
            }
        }
    }

    private void relay(Message.Relay relay) {
        String name = relay.begin().shape().run();
        if (runs.containsKey(name) || ended.contains(name)) {
            return;
        }
        int place = relay.begin().shape().placeOf(session.worker.address());
        if (place >= 0) {
            new RelayTree(relay.begin().shape().roster(), 0)
                    .below(place, Set.of())
                    .forEach(child -> effects.send(child, relay));
        }
        begin(relay.begin());
    }

    private void begin(Order.Begin begin) {
        String name = begin.shape().run();
        WorkerRun known = runs.get(name);
        if (known != null) {
            known.obey(new Order.Adopt(name, begin.shape()));
            return;
        }
        ended.remove(name);
        var run = new WorkerRun(new RunContext(begin.shape(), session, effects), slots);
        runs.put(name, run);
        effects.keepConnected(run.context.neighbours());
        effects.begin(begin);
        Early waiting = early.remove(name);
        if (waiting != null) {
            waiting.orders.forEach(run::obey);
        }
    }

    private void inherit(Order.Inherit order) {
        WorkerRun run = runs.get(order.run());
        WorkerRun earlier = runs.get(order.earlier());
        if (run != null && earlier != null) {
            run.inherit(earlier, order.inheritance());
        }
        end(order.earlier());
    }

    private void end(String name) {
        early.remove(name);
        ended.add(name);
        if (ended.size() > REMEMBERED_ENDS) {
            ended.removeFirst();
        }
        WorkerRun run = runs.remove(name);
        if (run != null) {
            run.end();
            returnedTo(run);
        }
    }

    private void returnedTo(WorkerRun run) {
        if (!runs.containsKey(run.context.name) && !run.hasAttempts()) {
            effects.end(run.context.name);
        }
        slots.fill(runs.values());
    }

    private void receiveFromPeer(PeerMessage message, List<Page> pages) {
        WorkerRun run = runs.get(message.run());
        if (run != null) {
            run.receive(message, pages);
        } else if (message instanceof PeerMessage.Blocks blocks) {
            pages.forEach(Page::free);
            refuse(blocks);
        }
    }

    private void refuse(PeerMessage.Blocks blocks) {
        effects.send(
                blocks.from(), new PeerMessage.Ack(blocks.run(), session.worker.address(), blocks.sequence(), false));
    }
}
