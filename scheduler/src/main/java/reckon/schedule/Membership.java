package reckon.schedule;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.RunShape.Peer;
import reckon.schedule.policy.FailureDetector;

/**
 * The workers, their sessions, and who is alive. On a calm cluster a silent worker is lost within about a second. That
 * is cheap when it is wrong, because a worker that speaks again brings back its attempts and its output.
 */
final class Membership {
    private static final int LEAST_HEARTBEAT_MILLIS = 100;

    /** Up to this pace a silence is noticed as early as at the quickest. */
    private static final int EASY_HEARTBEAT_MILLIS = 250;

    /** A message costs the leader 50 to 100 microseconds. */
    private static final int HEARTBEATS_A_SECOND = 2_500;

    private static final int ATTEMPT_BITS = 36;
    private static final int REVIEW_MILLIS = 250;
    private static final int WATCHED_A_MILLISECOND = 50;
    private static final int CROWDED_STALL_MILLIS = 1_000;
    private static final int SPEAKING_MILLIS = 10_000;
    private static final int REINVITE_MILLIS = 200;
    /** Each worker beyond these may add a millisecond to the wait of a message. */
    private static final int FEW_WORKERS = 100;

    private static final long FORGET_MILLIS = 24 * 3_600_000L;

    interface Listener {
        void attached(Member member, Report.Inventory inventory);

        void reported(Member member, Report report);

        void lost(Member member, String cause);
    }

    final Links links;
    private final String self;
    private final long term;
    private final Effects effects;
    private final Listener listener;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Machines machines = new Machines();
    private final Map<String, Member> byId = new HashMap<>();
    private final SequencedSet<Member> idle =
            new TreeSet<>(Comparator.<Member>comparingDouble(member -> member.idleSlowness)
                    .thenComparingLong(member -> member.idleTurn));
    private long lastIdleTurn;
    private final FailureDetector detector = new FailureDetector();
    private final Pace watch = new Pace(WATCHED_A_MILLISECOND);
    private long reviewedMillis;
    private long lastSession;
    private long lastAttempt;
    private long lastJoinMillis;
    private final Set<Member> alive = new LinkedHashSet<>();
    /** Those that were heard lately, alive or not. */
    private int speakingCount;

    private int load;

    Membership(String self, long term, Effects effects, Listener listener) {
        this.self = self;
        this.term = term;
        this.effects = effects;
        this.listener = listener;
        this.links = new Links(this, effects);
    }

    /** Workers take only sessions with higher numbers within a term, and no attempt's id may be used twice. */
    void countOnFrom(Membership earlier) {
        lastSession = earlier.lastSession;
        lastAttempt = earlier.lastAttempt;
    }

    void probed(String address, long now) {
        speakingCount += members.containsKey(address) ? 0 : 1;
        Member member = members.computeIfAbsent(address, Member::new);
        if (!member.alive) {
            member.heartbeats.heard(false, now);
        }
        if (member.inSession && now - member.invitedMillis < speakingCount - FEW_WORKERS) {
            // In a crowd this probe is older than the invitation. If not, it will be repeated.
            return;
        }
        if (member.inSession || member.session == 0) {
            invite(member, now);
        } else {
            // The same session again: a new one each time would never let a slow worker answer.
            effects.send(address, new Message.Invite(self, term, member.session, pace()));
        }
    }

    /** Asks a worker for its inventory, even one that has not found this leader yet. One serves all that ask at once. */
    void invite(String address, long now) {
        Member member = members.computeIfAbsent(address, Member::new);
        if (member.inSession || member.session == 0 || member.invitedMillis != now) {
            invite(member, now);
        }
    }

    private void invite(Member member, long now) {
        member.session = ++lastSession;
        member.inSession = false;
        member.invitedMillis = now;
        member.sent = 0;
        member.received = 0;
        idle.remove(member);
        effects.send(member.address, new Message.Invite(self, term, member.session, pace()));
    }

    void receive(Message.FromWorker message, long now) {
        Member member = members.get(message.from());
        if (message.term() > term) {
            return;
        }
        if (member == null) {
            // Its session is with this coordinator's last term as leader.
            probed(message.from(), now);
            return;
        }
        if (message.term() != term || message.session() != member.session) {
            if (!member.inSession && now - member.invitedMillis >= REINVITE_MILLIS) {
                member.invitedMillis = now;
                probed(member.address, now);
            }
            return;
        }
        if (message.sequence() != member.received++) {
            invite(member, now);
            return;
        }
        member.heartbeats.heard(member.alive, now);
        member.doubted = false;
        take(member, message.report(), now);
        noteLoad(member, now);
    }

    private void take(Member member, Report report, long now) {
        switch (report) {
            case Report.Several several -> several.reports().forEach(each -> take(member, each, now));
            case Report.Inventory inventory -> attach(member, inventory, now);
            case Report.Suspects suspects -> links.suspected(member, suspects);
            case Report.Pinged pinged -> send(member, new Order.Echo(pinged.test()));
            case Report.LinksTested result -> links.tested(member, result, now);
            case Report.Heartbeat _, Report.Draining _, Report.InRun _ -> listener.reported(member, report);
        }
    }

    private void attach(Member member, Report.Inventory inventory, long now) {
        if (member.alive) {
            leave(member);
        } else {
            lastJoinMillis = now;
            member.heartbeats.joined(now);
            effects.note("Worker " + inventory.worker().id() + " has joined from " + member.address);
        }
        member.info = inventory.worker();
        member.draining = inventory.draining();
        member.runs = inventory.holdings().stream().map(Report.Holding::run).toList();
        member.alive = true;
        member.inSession = true;
        alive.add(member);

        machines.add(member);
        byId.put(member.info.id(), member);
        pulse(member);
        listener.attached(member, inventory);
    }

    void answerHeartbeat(Member member) {
        if (++member.unansweredHeartbeats >= Order.Pulse.HEARTBEATS_EACH) {
            pulse(member);
        }
    }

    private void pulse(Member member) {
        member.unansweredHeartbeats = 0;
        member.heartbeats.setPace(heartbeatMillis());
        send(member, pace());
    }

    private Order.Pulse pace() {
        return new Order.Pulse(heartbeatMillis(), detector.limitMillis(heartbeatMillis()));
    }

    private void leave(Member member) {
        member.alive = false;
        alive.remove(member);

        machines.remove(member);
    }

    void lose(Member member, String cause, long now) {
        if (!member.alive) {
            return;
        }
        effects.note("Lost a worker: " + cause);
        if (!member.draining) {
            effects.lost(member.info);
        }
        leave(member);
        invite(member, now);
        links.lost(member);
        for (Member sibling : onMachine(member.info.machine())) {
            sibling.doubted = true;
            idle.remove(sibling);
        }
        listener.lost(member, cause);
    }

    /** @param stalledMillis for how long the leader itself was not listening */
    void tick(long now, long stalledMillis) {
        if (stalledMillis > 0) {
            members.values().forEach(member -> member.heartbeats.excuse(stalledMillis, now));
        }
        if (watch.takeTurn(members.size(), now)) {
            loseSilent(now);
        }
        links.tick(now);
    }

    private void loseSilent(long now) {
        List<Member> overdue = members.values().stream()
                .filter(member -> member.alive && detector.isLost(member.heartbeats, now))
                .toList();
        if (!overdue.isEmpty() || now - reviewedMillis >= REVIEW_MILLIS) {
            reviewedMillis = now;
            speakingCount = (int) members.values().stream()
                    .filter(member -> member.heartbeats.silentMillis(now) < SPEAKING_MILLIS)
                    .count();
            detector.review(machines.heartbeats(), now);
        }
        for (Member member : overdue) {
            if (detector.isLost(member.heartbeats, now)) {
                member.heartbeats.givenUp(now);
                lose(member, "worker " + member.info.id() + " went silent", now);
            }
        }
    }

    /** Forgets workers that have been gone for a day. */
    void prune(long now) {
        members.values().removeIf(member -> !member.alive && member.heartbeats.silentMillis(now) > FORGET_MILLIS);
        byId.values().removeIf(member -> !members.containsKey(member.address));
    }

    /** Those that are still being invited count as well, or the first would be told a pace that all cannot keep. */
    int heartbeatMillis() {
        int workers = Math.max(alive.size(), speakingCount);
        return Math.max(
                Math.clamp(2L * workers, LEAST_HEARTBEAT_MILLIS, EASY_HEARTBEAT_MILLIS),
                workers * 1000 / HEARTBEATS_A_SECOND);
    }

    /** Whether workers may compete for cores, so that an idle one is not free. */
    boolean areCrowded() {
        return machines.isAnyOverbooked() || commonStallMillis() > CROWDED_STALL_MILLIS;
    }

    long commonStallMillis() {
        return detector.commonStallMillis();
    }

    void send(Member member, Order order) {
        if (member.inSession) {
            effects.send(member.address, new Message.FromLeader(term, member.session, member.sent++, order));
        }
    }

    void broadcast(Order order) {
        members.values().forEach(member -> send(member, order));
    }

    void addLoad(Member member, int attempts, long now) {
        member.load += attempts;
        load += attempts;
        noteLoad(member, now);
    }

    void addStoring(Member member, int attempts, long now) {
        member.storing += attempts;
        noteLoad(member, now);
    }

    private void noteLoad(Member member, long now) {
        if (!member.takesOrders() || !member.hasFreeSlot()) {
            idle.remove(member);
        } else if (!idle.contains(member)) {
            member.idleSinceMillis = now;
            member.idleSlowness = member.speed.slowness();
            member.idleTurn = ++lastIdleTurn;
            idle.add(member);
        }
    }

    /** Unique among all leaders. */
    long nextAttemptId() {
        return (term << ATTEMPT_BITS) | ++lastAttempt;
    }

    boolean isOwnAttemptId(long id) {
        return id >> ATTEMPT_BITS == term;
    }

    /** Of a run that began now. */
    List<Peer> roster() {
        return machines.roster(member -> !member.draining && !links.isBlamed(member));
    }

    /** The latest worker of each id. */
    List<WorkerView> views() {
        return members.values().stream()
                .filter(member -> member.alive || member.equals(byId.get(member.info.id())))
                .map(member -> new WorkerView(member.info, member.alive, member.load, whySitsOut(member)))
                .toList();
    }

    private @Nullable String whySitsOut(Member member) {
        if (member.alive && member.draining) {
            return "draining";
        }
        return links.isBlamed(member) ? "excluded, since " + links.whyBlamed(member) : null;
    }

    /** The live workers of a machine. */
    List<Member> onMachine(String machine) {
        return machines.workersOf(machine);
    }

    @Nullable
    Member alive(String address) {
        Member member = members.get(address);
        return member != null && member.alive ? member : null;
    }

    Collection<Member> alive() {
        return alive;
    }

    Collection<Member> all() {
        return members.values();
    }

    /** Those that take orders and have a free slot, the fastest first. */
    SequencedSet<Member> idle() {
        return idle;
    }

    int aliveCount() {
        return alive.size();
    }

    /** Of all workers. */
    int load() {
        return load;
    }

    long term() {
        return term;
    }

    long lastJoinMillis() {
        return lastJoinMillis;
    }

    /** The worker that had this address, if it is lost, has not left on purpose, and has not come back at another. */
    Optional<Member> absent(String address) {
        return Optional.ofNullable(members.get(address))
                .filter(member -> !member.alive && !member.draining)
                .filter(member -> member.equals(byId.getOrDefault(member.info.id(), member)));
    }
}
