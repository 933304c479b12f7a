package reckon.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reckon.protocol.PeerMessage;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.PeerMessage.Purpose;
import reckon.protocol.Topology;

/**
 * Sends a block to a worker's inbox, directly or by a relay in the grid. A relay acknowledges what it has taken and
 * promises nothing more, so the producer keeps the block, and a reader that lacks it pulls it in the end directly.
 * That is why nobody is ever blamed for a relay.
 */
final class Routes {
    /** Below this, a message of its own costs more than carrying its bytes twice. */
    private static final long SMALL_MESSAGE_BYTES = 16 << 10;

    private record Entrusted(String reader, Block block) {}

    private final RunContext run;
    private final Inbox inbox;
    private final Outbox outbox;
    /** By edge and relay, until the edge is read. It is sent again if the relay is lost. */
    private final Map<Integer, Map<String, List<Entrusted>>> entrusted = new LinkedHashMap<>();

    private final BitSet read = new BitSet();

    Routes(RunContext run, Inbox inbox, Outbox outbox) {
        this.run = run;
        this.inbox = inbox;
        this.outbox = outbox;
    }

    /** Whether so many bytes for so many workers are to go by relays. */
    boolean suitsRelays(long bytes, int readers) {
        return switch (run.shape().topology()) {
            case AUTO, FLAT -> false;
            case MIXED -> readers > run.grid().rowCount() && bytes < SMALL_MESSAGE_BYTES * readers;
            case GRID -> true;
        };
    }

    /** Whether a reader that pulls from many holders, or a holder with many readers, would have too many peers. */
    boolean relaysPulls(String holder) {
        return relaysAll() && !nextHop(holder).equals(holder);
    }

    boolean relaysAll() {
        return run.shape().topology() == Topology.GRID;
    }

    /** For a reader that has not asked for the block. */
    void push(String reader, Block block, boolean byRelay, Runnable onArrival) {
        deliver(reader, block, byRelay, Haste.AHEAD, onArrival);
    }

    /** For one that has. */
    void answer(String reader, Block block, boolean byRelay, Runnable onArrival) {
        deliver(reader, block, byRelay, Haste.AWAITED, onArrival);
    }

    /** @param onArrival runs only if the reader itself has acknowledged the block */
    private void deliver(String reader, Block block, boolean byRelay, Haste haste, Runnable onArrival) {
        String hop = byRelay ? nextHop(reader) : reader;
        if (reader.equals(run.self)) {
            inbox.offer(block);
            onArrival.run();
        } else if (hop.equals(reader)) {
            outbox.send(reader, block, Errand.INBOX, haste, onArrival);
        } else {
            var errand = new Errand(Purpose.ONWARD, run.grid().cellOf(reader).place());
            outbox.send(hop, block, errand, haste, block::cool);
            if (!read.get(block.edge)) {
                entrusted
                        .computeIfAbsent(block.edge, _ -> new LinkedHashMap<>())
                        .computeIfAbsent(hop, _ -> new ArrayList<>())
                        .add(new Entrusted(reader, block.retain()));
            }
        }
    }

    void sendByRelay(String to, PeerMessage message) {
        String hop = nextHop(to);
        run.effects.send(hop, hop.equals(to) ? message : new PeerMessage.Onward(run.name, run.self, to, message));
    }

    private String nextHop(String to) {
        return run.grid().nextHop(run.self, to, this::isUnusable);
    }

    private boolean isUnusable(String relay) {
        return run.avoided.contains(relay) || outbox.quietMillis(relay) > run.peerSilenceMillis();
    }

    /** Whatever these relays had not passed on is gone, and its readers would find out only after their patience. */
    void avoid(List<String> relays) {
        List<Entrusted> doubtful = new ArrayList<>();
        for (Map<String, List<Entrusted>> byRelay : entrusted.values()) {
            for (String relay : relays) {
                doubtful.addAll(byRelay.getOrDefault(relay, List.of()));
                byRelay.remove(relay);
            }
        }
        for (Entrusted each : doubtful) {
            if (!run.avoided.contains(each.reader()) && !each.block().isDamaged()) {
                push(each.reader(), each.block(), true, () -> {});
            }
            each.block().release();
        }
    }

    /** The edge's readers have begun, or have ended. From now on they pull what they lack. */
    void markRead(int edge) {
        read.set(edge);
        Map<String, List<Entrusted>> byRelay = entrusted.remove(edge);
        if (byRelay != null) {
            byRelay.values().forEach(list -> list.forEach(each -> each.block().release()));
        }
    }

    boolean isRead(int edge) {
        return read.get(edge);
    }

    void close() {
        List.copyOf(entrusted.keySet()).forEach(this::markRead);
    }
}
