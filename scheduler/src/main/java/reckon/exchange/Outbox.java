package reckon.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import reckon.exchange.SendQueue.Transfer;
import reckon.protocol.Lag;
import reckon.protocol.PeerMessage;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.PeerMessage.Piece;

/**
 * Delivers blocks, merged by destination, with a bound on what is under way. Nothing is sent again on a time-out, which
 * would feed a congestion. A quiet link gets an empty message, and its ack shows whether earlier ones were lost.
 */
final class Outbox {
    private static final int MESSAGE_BYTES = 1 << 20;
    private static final int MESSAGE_PIECES = 1024;
    private static final int MESSAGES_A_LINK = 2;
    private static final long LEAST_WINDOW_BYTES = 8 << 20;
    /** An ack waits behind all that its worker is fetching, which grows with the slots. */
    private static final long WINDOW_BYTES_A_SLOT = 4 << 20;
    /** Quiet links may hold so much outside the window, so that a paused worker does not stop the others' blocks. */
    private static final long QUIET_BYTES = 24 << 20;

    private static final long BACK_OFF_MILLIS = 50;
    private static final long LONGEST_BACK_OFF_MILLIS = 400;
    private static final long GIVE_UP_MILLIS = 30_000;
    private static final long LAGGING_MILLIS = 500;

    private record Key(Block block, Errand errand) {}

    /** @param completed the transfers whose last piece it has */
    private record Flight(long sequence, long bytes, List<Transfer> completed) {}

    private static final class Link {
        final String address;
        /** Queued or under way. */
        final Map<Key, Transfer> transfers = new LinkedHashMap<>(4);

        final SendQueue queue = new SendQueue();
        final Deque<Flight> flights = new ArrayDeque<>(2);
        long flightBytes;
        boolean quiet;
        boolean inTurn;
        /** Its last message left more in the queue. */
        boolean streaming;

        long storedMillis;
        long sentMillis;
        long resumeMillis;

        /** When its queue last had nothing that is awaited. */
        long answeredMillis;

        /** When it last had no more than spare copies. */
        long caughtUpMillis;

        Link(String address, long now) {
            this.address = address;
            this.storedMillis = now;
            this.answeredMillis = now;
            this.caughtUpMillis = now;
        }
    }

    private final RunContext run;
    private final Map<String, Link> links = new LinkedHashMap<>();
    private final Deque<Link> turns = new ArrayDeque<>();
    private final long windowBytes;
    private long lastTurn;
    private long lastSequence;
    private long flightBytes;
    private long quietBytes;

    Outbox(RunContext run) {
        this.run = run;
        this.windowBytes = Math.max(LEAST_WINDOW_BYTES, WINDOW_BYTES_A_SLOT * run.session.worker.slots());
        // A worker that restarts at the same address must not take the acks of its last life for its own.
        this.lastSequence = run.session.id() << 32;
    }

    /** Queues a block, unless it is on its way already. Nothing leaves before {@link #flush}. */
    void send(String address, Block block, Errand errand, Haste haste, Runnable onDelivery) {
        Link link = links.computeIfAbsent(address, _ -> new Link(address, run.now()));
        var key = new Key(block, errand);
        Transfer known = link.transfers.get(key);
        if (known == null) {
            List<Integer> readers = run.edge(block.edge).consumers();
            int readingStage = readers.isEmpty() ? Integer.MAX_VALUE : readers.getFirst();
            var transfer = new Transfer(block, errand, haste, readingStage, ++lastTurn, onDelivery);
            block.retain();
            link.transfers.put(key, transfer);
            link.queue.add(transfer);
            awaitTurn(link);
        } else {
            link.queue.hasten(known, haste);
            known.onDelivery = errand.equals(Errand.REPLICA) ? onDelivery : known.onDelivery;
        }
    }

    void flush() {
        while (!turns.isEmpty() && flightBytes - Math.min(quietBytes, QUIET_BYTES) < windowBytes) {
            Link link = turns.remove();
            link.inTurn = false;
            if (canSend(link)) {
                sendNext(link);
                awaitTurn(link);
            }
        }
    }

    /** Only a full message is followed before its ack, so the busier the receiver is, the more a message carries. */
    private boolean canSend(Link link) {
        boolean hasRoom = link.flights.isEmpty() || (link.flights.size() < MESSAGES_A_LINK && link.streaming);
        return hasRoom && !link.queue.isEmpty() && link.resumeMillis <= run.now();
    }

    private void awaitTurn(Link link) {
        if (!link.inTurn && canSend(link)) {
            link.inTurn = true;
            turns.add(link);
        }
    }

    private void sendNext(Link link) {
        List<Piece> pieces = new ArrayList<>(2);
        List<Page> pages = new ArrayList<>(2);
        List<Transfer> completed = new ArrayList<>(2);
        long bytes = 0;
        while (!link.queue.isEmpty() && bytes < MESSAGE_BYTES && pieces.size() < MESSAGE_PIECES) {
            Transfer transfer = link.queue.next();
            Block block = transfer.block;
            int first = transfer.nextPage;
            while (transfer.nextPage < block.pages.size() && bytes < MESSAGE_BYTES) {
                pages.add(block.pages.get(transfer.nextPage++));
                bytes += pages.getLast().bytes();
            }
            pieces.add(block.piece(transfer.errand, first, transfer.nextPage - first));
            if (transfer.nextPage == block.pages.size()) {
                completed.add(transfer);
                link.queue.sent();
            }
        }
        link.streaming = !link.queue.isEmpty();
        launch(link, new Flight(++lastSequence, bytes, completed), pieces, pages);
    }

    private void launch(Link link, Flight flight, List<Piece> pieces, List<Page> pages) {
        link.flights.add(flight);
        link.sentMillis = run.now();
        addFlightBytes(link, flight.bytes());
        run.effects.sendBlocks(
                link.address, new PeerMessage.Blocks(run.name, run.self, flight.sequence(), pieces), pages);
    }

    private void addFlightBytes(Link link, long bytes) {
        link.flightBytes += bytes;
        flightBytes += bytes;
        quietBytes += link.quiet ? bytes : 0;
    }

    private void setQuiet(Link link, boolean quiet) {
        quietBytes += Boolean.compare(quiet, link.quiet) * link.flightBytes;
        link.quiet = quiet;
    }

    void acknowledged(PeerMessage.Ack ack) {
        Link link = links.get(ack.from());
        if (link == null
                || link.flights.isEmpty()
                || ack.sequence() < link.flights.element().sequence()) {
            return;
        }
        setQuiet(link, false);
        if (!ack.stored() || ack.sequence() != link.flights.element().sequence()) {
            rewind(link);
            return;
        }
        Flight flight = link.flights.remove();
        addFlightBytes(link, -flight.bytes());
        link.storedMillis = run.now();
        for (Transfer transfer : flight.completed()) {
            link.transfers.remove(new Key(transfer.block, transfer.errand));
            transfer.onDelivery.run();
            transfer.block.release();
        }
        if (link.transfers.isEmpty()) {
            drop(link.address);
        } else {
            awaitTurn(link);
        }
    }

    /** Messages to the address may have been lost. */
    void disconnected(String address) {
        Link link = links.get(address);
        if (link != null) {
            rewind(link);
        }
    }

    /** Starts every undelivered block again. The receiver drops those that it has. */
    private void rewind(Link link) {
        addFlightBytes(link, -link.flightBytes);
        link.flights.clear();
        link.queue.clear();
        link.resumeMillis =
                run.now() + Math.clamp(run.now() - link.storedMillis, BACK_OFF_MILLIS, LONGEST_BACK_OFF_MILLIS);
        for (Transfer transfer : List.copyOf(link.transfers.values())) {
            if (transfer.block.isDamaged()) {
                link.transfers.remove(new Key(transfer.block, transfer.errand));
                transfer.block.release();
            } else {
                transfer.nextPage = 0;
                link.queue.add(transfer);
            }
        }
    }

    void tick() {
        for (Link link : List.copyOf(links.values())) {
            link.answeredMillis = link.queue.has(Haste.AWAITED) ? link.answeredMillis : run.now();
            link.caughtUpMillis = link.queue.has(Haste.AHEAD) ? link.caughtUpMillis : run.now();
            run.noteSilence(link.address, quietMillis(link.address));
            boolean isDead = quietMillis(link.address) > GIVE_UP_MILLIS && !run.isMoving(link.address);
            if (link.transfers.isEmpty() || isDead) {
                drop(link.address);
            } else if (link.flights.isEmpty()) {
                // It waits for the window, not for its receiver.
                link.storedMillis = link.inTurn ? run.now() : link.storedMillis;
                awaitTurn(link);
            } else if (run.now() - Math.max(link.sentMillis, link.storedMillis) > run.askAgainMillis()) {
                setQuiet(link, true);
                launch(link, new Flight(++lastSequence, 0, List.of()), List.of(), List.of());
            }
        }
    }

    /** For how long the address has had blocks to take, and has not taken any. */
    long quietMillis(String address) {
        Link link = links.get(address);
        return link == null ? 0 : run.now() - link.storedMillis;
    }

    /** Gives up what is on its way to the address. Whoever needs it will fetch it. */
    void drop(String address) {
        Link link = links.remove(address);
        if (link != null) {
            addFlightBytes(link, -link.flightBytes);
            link.transfers.keySet().forEach(key -> key.block().release());
            link.queue.clear();
        }
    }

    Lag lag() {
        return areMostLate(link -> link.answeredMillis)
                ? Lag.AWAITED
                : areMostLate(link -> link.caughtUpMillis) ? Lag.BACKLOG : Lag.NONE;
    }

    /** One late link says nothing of which end is slow. */
    private boolean areMostLate(ToLongFunction<Link> sinceMillis) {
        long late = links.values().stream()
                .filter(link -> run.now() - sinceMillis.applyAsLong(link) > LAGGING_MILLIS)
                .count();
        return late > 1 && 2 * late >= run.peerCount() - run.avoided.size();
    }

    boolean isSending() {
        return !links.isEmpty();
    }

    void close() {
        List.copyOf(links.keySet()).forEach(this::drop);
    }
}
