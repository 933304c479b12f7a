package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.WorkerInfo;

/** Finds the leader and keeps a session with it. It also keeps the worker's time. */
final class Session {
    /** A longer step of the clock means that this worker was paused, which says nothing about the others. */
    private static final long LONGEST_STEP_MILLIS = 3L * WorkerCore.TICK_MILLIS;

    private static final int QUIET_HEARTBEATS = Order.Pulse.HEARTBEATS_EACH + 1;

    /** Terms start again in a recovered ledger. An old leader can waste work, but the ledger refuses its commits. */
    private static final long FORGET_TERM_MILLIS = 30_000;

    private static final long STRANDED_FROM_MILLIS = 1_500;
    /** Workers that no leader can reach must not keep the leadership rotating for ever. */
    private static final long STRANDED_UNTIL_MILLIS = 20_000;

    /** Heartbeats are the further apart the more the leader has to do. */
    private static final int HOLDS_A_HEARTBEAT = 8;

    private record Held(Report.Started started, long sinceMillis) {}

    final WorkerInfo worker;
    final LinkTester links;
    private final Probes probes = new Probes();
    private final List<Held> held = new ArrayList<>();
    private final WorkerEffects effects;
    private long clockMillis;
    private long now;
    private Order.Pulse pace = new Order.Pulse(100, 850);

    private boolean open;
    private String leader = "";
    private long term = -1;
    private long id;
    private long sent;
    private long sentMillis = -1;
    private long received;
    private long heardMillis;
    /** Of the last order, which shows that messages pass both ways. */
    private long ledMillis;

    private long nextBeatMillis;

    Session(WorkerInfo worker, List<String> coordinators, WorkerEffects effects, long clockMillis) {
        this.worker = worker;
        probes.learn(coordinators);
        this.effects = effects;
        this.clockMillis = clockMillis;
        this.links = new LinkTester(this, effects);
    }

    void setClock(long millis) {
        now += Math.min(millis - clockMillis, LONGEST_STEP_MILLIS);
        clockMillis = millis;
    }

    /** Returns whether a new session has opened, whose first report has to be the inventory. */
    boolean accept(Message.Invite invite) {
        boolean isNewer = invite.term() > term || (invite.term() == term && invite.session() >= (open ? id + 1 : id));
        if (!isNewer && (open || now - heardMillis < FORGET_TERM_MILLIS)) {
            return false;
        }
        open = true;
        leader = invite.leader();
        term = invite.term();
        id = invite.session();
        setPace(invite.pace());
        held.clear();
        sent = 0;
        received = 0;
        heardMillis = now;
        return true;
    }

    /** Returns whether the order is the next one of this session. */
    boolean accept(Message.FromLeader message) {
        if (!open || message.term() != term || message.session() != id) {
            return false;
        }
        open = message.sequence() == received++;
        heardMillis = now;
        ledMillis = now;
        return open;
    }

    /** Dropped without a session; the next inventory makes up for it. */
    void report(Report report) {
        List<Report> reports = takeHeld();
        reports.add(report);
        send(reports);
    }

    /** Most tasks of a large cluster are so short that their start can travel with their end. */
    void reportSoon(Report.Started started) {
        if (now == sentMillis) {
            // It shares the packet of what has just been sent.
            report(started);
        } else {
            held.add(new Held(started, now));
        }
    }

    private List<Report> takeHeld() {
        List<Report> reports = new ArrayList<>(held.size() + 1);
        held.forEach(each -> reports.add(each.started().after(now - each.sinceMillis())));
        held.clear();
        return reports;
    }

    private void send(List<Report> reports) {
        if (open) {
            Report report = reports.size() == 1 ? reports.getFirst() : new Report.Several(reports);
            effects.send(leader, new Message.FromWorker(worker.address(), term, id, sent++, report));
            sentMillis = now;
        }
    }

    boolean knows(String coordinator) {
        return probes.knows(coordinator);
    }

    void learn(Message.Coordinators answer) {
        probes.learn(answer.addresses());
        probes.answered(answer.from());
    }

    void disconnected(String address) {
        open &= !address.equals(leader);
        probes.settled(address);
    }

    void tick(Supplier<Report.Heartbeat> heartbeat) {
        if (!held.isEmpty() && now - held.getFirst().sinceMillis() >= pace.heartbeatMillis() / HOLDS_A_HEARTBEAT) {
            send(takeHeld());
        }
        if (now < nextBeatMillis) {
            return;
        }
        nextBeatMillis = now + pace.heartbeatMillis() - WorkerCore.TICK_MILLIS / 2;
        long silentMillis = now - heardMillis;
        long quietMillis = (long) QUIET_HEARTBEATS * pace.heartbeatMillis();
        // Heartbeats then stop, so that a leader which hears this worker but is not heard gives it up.
        open &= silentMillis < quietMillis + pace.silenceMillis();
        report(heartbeat.get());
        List<String> probed = open && silentMillis <= quietMillis
                ? probes.dueToStayInTouch(leader, now)
                : probes.due(open ? leader : "", pace.heartbeatMillis(), now);
        probed.forEach(coordinator -> effects.send(coordinator, new Message.Probe(worker.address(), isStranded())));
    }

    private boolean isStranded() {
        return !open && now - ledMillis >= STRANDED_FROM_MILLIS && now - ledMillis < STRANDED_UNTIL_MILLIS;
    }

    void setPace(Order.Pulse pulse) {
        pace = pulse;
        nextBeatMillis = Math.min(nextBeatMillis, now + pulse.heartbeatMillis());
    }

    /** After how long the leader gives a silent worker up. It grows under overload. */
    long silenceMillis() {
        return pace.silenceMillis();
    }

    /** For how long it has had no leader. */
    long unledMillis() {
        return open ? 0 : now - ledMillis;
    }

    long id() {
        return id;
    }

    long now() {
        return now;
    }
}
