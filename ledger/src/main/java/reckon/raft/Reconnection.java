package reckon.raft;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.FollowerInfo;

/**
 * Replaces the connection to a member that has long been silent. The library keeps it, and TCP, which doubles its pauses
 * during a cut, sends again up to two minutes after the cut has ended.
 */
final class Reconnection {
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final RaftServerRpc links;
    private final Map<RaftPeerId, Long> unansweredSinceNanos = new ConcurrentHashMap<>();

    Reconnection(RaftServerRpc links) {
        this.links = links;
    }

    void answered(RaftPeerId peer) {
        unansweredSinceNanos.remove(peer);
    }

    /** A candidate gives its requests up before they time out, so every kind of failure counts. */
    void unanswered(RaftPeerId peer) {
        long since = unansweredSinceNanos.computeIfAbsent(peer, _ -> System.nanoTime());
        if (System.nanoTime() - since > PATIENCE.toNanos() && unansweredSinceNanos.remove(peer, since)) {
            reconnect(peer);
        }
    }

    /** Until the thread is interrupted. The appender cannot do this itself, since it blocks on a silent follower. */
    void watch(FollowerInfo follower) {
        try {
            while (true) {
                Thread.sleep(PATIENCE.dividedBy(2));
                if (follower.getLastRpcResponseTime().elapsedTimeMs() > PATIENCE.toMillis()) {
                    reconnect(follower.getId());
                    Thread.sleep(PATIENCE.dividedBy(2));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void reconnect(RaftPeerId peer) {
        links.handleException(peer, new TimeoutException(peer + " is silent"), true);
    }
}
