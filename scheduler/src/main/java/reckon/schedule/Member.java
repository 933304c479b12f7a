package reckon.schedule;

import java.util.List;
import reckon.exchange.WorkerCore;
import reckon.plan.Priority;
import reckon.protocol.Lag;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.WorkerInfo;
import reckon.schedule.policy.Heartbeats;
import reckon.schedule.policy.Speed;

/** A worker as the leader knows it. */
final class Member {
    final String address;
    final Heartbeats heartbeats = new Heartbeats();
    final Speed speed = new Speed();
    WorkerInfo info;

    /** It has given its inventory, and has not been lost since. */
    boolean alive;
    /** False from an invitation until the inventory. Orders are dropped meanwhile; the inventory makes up for them. */
    boolean inSession;
    /** A worker of its machine was just lost, so it gets no task until it speaks. */
    boolean doubted;

    /** It is about to leave, so it is no home, and gets only the tasks whose input it has. */
    boolean draining;
    /** At the latest, once it has said so. */
    long leavesMillis;

    /** A slow sender alone has all of its input, so by its tasks it would seem the quickest. */
    Lag lag = Lag.NONE;

    /** The session in which it was told that it may leave. */
    long dismissedSession;

    long session;
    long sent;
    long received;
    long invitedMillis;

    int unansweredHeartbeats;

    List<String> runs = List.of();

    /** Its attempts, of all runs, that hold a slot or soon will. */
    int load;

    /** Those that have left their slots, and are storing files. */
    int storing;

    /** Those that have its lane, or soon will. They are no part of its load. */
    int passing;

    /** Lower runs get no task here, and give up those that they have. */
    Priority reservedFor = Priority.LOW;

    /** The leader plans a run of this priority on the same host. Lower runs get no further task here meanwhile. */
    Priority expected = Priority.LOW;

    long reservedUntilMillis;
    long idleSinceMillis;
    long nextTestMillis;

    /** For its links. */
    int timesBlamed;

    // Its place among the idle, which must not change while it is there.
    double idleSlowness;
    long idleTurn;

    Member(String address) {
        this.address = address;
        this.info = new WorkerInfo(address, address, address, 0, 0, 0, 0, "");
    }

    Peer peer(long life) {
        return new Peer(address, info.machine(), info.zone(), life);
    }

    boolean takesOrders() {
        return alive && inSession && !doubted;
    }

    boolean hasFreeSlot() {
        return load < info.slots() && !waitsForStore();
    }

    /** Whether it has been given an attempt that it could not begin even with all the input. */
    boolean hasQueue() {
        return load > info.slots() || waitsForStore();
    }

    /** Whether some slot has no next task yet. */
    boolean hasRoomAhead() {
        return load < 2 * info.slots() && !waitsForStore();
    }

    private boolean waitsForStore() {
        return storing >= WorkerCore.STORING_A_SLOT * info.slots();
    }
}
