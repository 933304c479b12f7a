package reckon.coordinator.running;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.protocol.Message;
import reckon.protocol.Report;

/**
 * The messages that wait for the scheduler's thread. Network threads put them in, and never block. What does not fit is
 * dropped, as any {@link Message} may be: the worker's next one shows the gap, and it sends its inventory.
 */
final class Mailbox {
    /** Over 50 s of heartbeats at their highest rate, or 32 reports from each of 4,000 workers. */
    static final int CAPACITY = 1 << 17;

    private static final Logger LOG = LoggerFactory.getLogger(Mailbox.class);

    private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>(CAPACITY);
    private final Set<String> closed = ConcurrentHashMap.newKeySet();
    private final AtomicLong dropped = new AtomicLong();
    private final AtomicBoolean woken = new AtomicBoolean();

    /** Returns whether to wake the reader. That costs more than a heartbeat does, so those wait for its next look. */
    boolean put(Message message) {
        if (!messages.offer(message)) {
            dropped.incrementAndGet();
        }
        boolean isHeartbeat = message instanceof Message.FromWorker from && from.report() instanceof Report.Heartbeat;
        return !isHeartbeat && woken.compareAndSet(false, true);
    }

    /** Returns whether to wake the reader. An address is held once, however often its connections close. */
    boolean putClosed(String address) {
        closed.add(address);
        return woken.compareAndSet(false, true);
    }

    /** To be called before {@link #take}, and acted on after it, so that no connection's end overtakes its messages. */
    List<String> takeClosed() {
        List<String> addresses = closed.stream().sorted().toList();
        addresses.forEach(closed::remove);
        return addresses;
    }

    /** Only those that are there now, so that a flood of them cannot keep the reader from its ticks. */
    List<Message> take() {
        woken.set(false);
        List<Message> arrived = new ArrayList<>();
        messages.drainTo(arrived);
        long lost = dropped.getAndSet(0);
        if (lost > 0) {
            LOG.warn("The scheduler fell behind, and {} messages were dropped", lost);
        }
        return arrived;
    }
}
