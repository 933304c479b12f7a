package reckon.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import reckon.peers.Identity;
import reckon.peers.Role;
import reckon.protocol.Lag;
import reckon.protocol.Message;
import reckon.protocol.PeerMessage;
import reckon.protocol.Report;

/**
 * Has the JVM compile the path of messages, TLS and sockets included. A transport of its own sends made-up blocks to
 * itself on the loopback address, so nobody else is contacted.
 */
public final class TrafficWarmUp implements Receiver {
    private static final int MESSAGES = 5_000;
    private static final int UNDER_WAY = 3;
    private static final int PATIENCE_SECONDS = 10;
    /** Pages have up to two to this power bytes, and the small ones are as common as the large. */
    private static final int PAGE_SIZE_BITS = 16;

    private static final String RUN = "warm-up";

    private final Semaphore room = new Semaphore(UNDER_WAY);
    private final Transport transport;

    private TrafficWarmUp(Identity identity) throws IOException {
        transport = new Transport(new Address("127.0.0.1", 0), identity, List.of(Message.class), this);
    }

    /** Takes about a second, and returns whether all was delivered before it was stopped. */
    public static boolean round(Identity identity, BooleanSupplier stopped) {
        try {
            var warmUp = new TrafficWarmUp(identity);
            try (Transport transport = warmUp.transport) {
                transport.start();
                return warmUp.sendAll(stopped);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private boolean sendAll(BooleanSupplier stopped) throws InterruptedException {
        var random = new SplittableRandom(1);
        String self = transport.address();
        for (int sequence = 0; sequence < MESSAGES; sequence++) {
            if (stopped.getAsBoolean() || !room.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
                return false;
            }
            byte[] page = new byte[random.nextInt(2 << random.nextInt(PAGE_SIZE_BITS))];
            int pages = random.nextInt(1 << random.nextInt(5));
            var piece = new PeerMessage.Piece(
                    PeerMessage.Errand.INBOX, 1, sequence, 1, sequence, random.nextLong(), 1, page.length, 0, 0, 1);
            var blocks = new PeerMessage.Blocks(RUN, self, sequence, Collections.nCopies(pages, piece));
            transport.thread().execute(() -> {
                var _ = transport.send(self, Lane.BULK, blocks, Collections.nCopies(pages, page));
                if (pages > 3) {
                    transport.send(
                            self, new Message.FromWorker(self, 1, 1, 1, new Report.Heartbeat(List.of(RUN), Lag.NONE)));
                }
            });
        }
        return room.tryAcquire(UNDER_WAY, PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public boolean takes(Role sender, Object message) {
        return true;
    }

    @Override
    public boolean tookAtOnce(String from, Object message, List<byte[]> payloads) {
        boolean atOnce = payloads.size() < 12;
        if (atOnce) {
            onMessage(from, message, payloads);
        }
        return atOnce;
    }

    @Override
    public void onMessage(String from, Object message, List<byte[]> payloads) {
        if (message instanceof PeerMessage.Blocks blocks) {
            transport
                    .thread()
                    .execute(() -> transport.reply(from, new PeerMessage.Ack(RUN, from, blocks.sequence(), true)));
        } else if (message instanceof PeerMessage.Ack) {
            room.release();
        }
    }

    @Override
    public void onDisconnect(String address) {}
}
