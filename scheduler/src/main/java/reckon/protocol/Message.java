package reckon.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * Everything that the scheduler and the workers send. Any message may be lost.
 *
 * <p>A worker and the leader talk in a session whose messages are numbered. After a gap, a silence or a change of
 * leader they start a new one, which opens with the worker's inventory; nothing is ever sent again.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Message
        permits Message.Probe,
                Message.Stranded,
                Message.Coordinators,
                Message.Invite,
                Message.FromWorker,
                Message.FromLeader,
                Message.Relay,
                Message.Receiving,
                Message.Ping,
                Message.Pong,
                PeerMessage {
    /**
     * From a worker without a session, to every coordinator. Only the leader answers.
     *
     * @param stranded it has had no leader for longer than an election takes, but not yet for so long that every
     *     coordinator has been tried
     */
    record Probe(String from, boolean stranded) implements Message {}

    /** From a coordinator that a stranded worker probed, to the others, one of which may be a leader that is deaf. */
    record Stranded(String worker) implements Message {}

    /** The present members, in answer to a probe and after a replacement: a worker's own list may be out of date. */
    record Coordinators(String from, List<String> addresses) implements Message {}

    record Invite(String leader, long term, long session, Order.Pulse pace) implements Message {}

    record FromWorker(String from, long term, long session, long sequence, Report report) implements Message {}

    record FromLeader(long term, long session, long sequence, Order order) implements Message {}

    /** A run's plan on its way down the {@link RelayTree} of its roster. */
    record Relay(Order.Begin begin) implements Message {}

    /** From a worker that tests its links to another. It passes the blocks that are under way, and so does the answer. */
    record Ping(String from, long test) implements Message {}

    record Pong(String from, long test) implements Message {}

    /** From a worker to another whose message is slow to arrive, as often as more of it has. */
    record Receiving(String from) implements Message {
        /** For how long a message arrives before this is sent, and again. */
        public static final int EVERY_MILLIS = 200;
    }
}
