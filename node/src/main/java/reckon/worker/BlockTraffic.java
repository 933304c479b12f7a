package reckon.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.exchange.Page;
import reckon.net.Lane;
import reckon.net.Transport;
import reckon.plan.ReckonException;
import reckon.protocol.PeerMessage;

/** Moves blocks between the store and the transport. Only what needs the disk goes by another thread. */
final class BlockTraffic {
    private static final Logger LOG = LoggerFactory.getLogger(BlockTraffic.class);
    private static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final PageStore store;
    private final Transport transport;
    private final Executor diskThread;
    private final Consumer<String> onLoss;
    private final AtomicInteger waitingForDisk = new AtomicInteger();
    private final Map<Thread, Long> keepingSinceNanos = new ConcurrentHashMap<>();

    /** @param onLoss learns the address of a message that was dropped */
    BlockTraffic(PageStore store, Transport transport, Executor diskThread, Consumer<String> onLoss) {
        this.store = store;
        this.transport = transport;
        this.diskThread = diskThread;
        this.onLoss = onLoss;
    }

    /** From one thread. It never blocks, and messages leave in order. */
    void send(String address, PeerMessage.Blocks blocks, List<Page> pages) {
        List<byte[]> payloads = waitingForDisk.get() == 0 ? store.inMemory(pages) : null;
        if (payloads != null) {
            write(address, blocks, () -> payloads);
            return;
        }
        waitingForDisk.incrementAndGet();
        diskThread.execute(() -> {
            try {
                write(address, blocks, () -> pages.stream().map(store::read).toList());
            } finally {
                waitingForDisk.decrementAndGet();
            }
        });
    }

    private void write(String address, PeerMessage.Blocks blocks, Supplier<List<byte[]>> payloads) {
        try {
            var _ = transport.send(address, Lane.BULK, blocks, payloads.get());
        } catch (RuntimeException e) {
            LOG.debug("Run {}: did not send blocks to {}: {}", blocks.run(), address, e.getMessage());
            onLoss.accept(address);
        }
    }

    /** Null unless they all fit in memory. It never blocks. */
    @Nullable
    List<Page> keepInMemory(PeerMessage.Blocks blocks, List<byte[]> payloads) {
        return blocks.pageCount() == payloads.size() && store.reserve(payloads)
                ? keep(blocks, payloads, store::adopt)
                : null;
    }

    /** All or, with a {@link ReckonException}, none. */
    List<Page> keep(PeerMessage.Blocks blocks, List<byte[]> payloads) {
        keepingSinceNanos.put(Thread.currentThread(), System.nanoTime());
        try {
            return keep(blocks, payloads, store::put);
        } finally {
            keepingSinceNanos.remove(Thread.currentThread());
        }
    }

    /** Whether some message has waited for the disk so long that its sender may seem silent. */
    boolean isStuck() {
        return keepingSinceNanos.values().stream().anyMatch(since -> System.nanoTime() - since > STUCK_NANOS);
    }

    private static List<Page> keep(
            PeerMessage.Blocks blocks, List<byte[]> payloads, BiFunction<String, byte[], Page> keeper) {
        List<Page> pages = new ArrayList<>(payloads.size());
        try {
            String group = "";
            int edge = -1;
            for (PeerMessage.Piece piece : blocks.pieces()) {
                if (piece.edge() != edge) {
                    edge = piece.edge();
                    group = JobPorts.groupOf(blocks.run(), edge);
                }
                for (int page = 0; page < piece.pages() && pages.size() < payloads.size(); page++) {
                    pages.add(keeper.apply(group, payloads.get(pages.size())));
                }
            }
            return pages;
        } catch (ReckonException e) {
            pages.forEach(Page::free);
            throw e;
        }
    }
}
