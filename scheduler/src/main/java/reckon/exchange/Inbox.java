package reckon.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import reckon.protocol.PeerMessage;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.PeerMessage.Piece;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/** The blocks that have come to this worker for its tasks, and those that are half-way. */
final class Inbox {
    private record Partial(Piece first, List<Page> pages) {
        boolean continuesWith(Piece piece) {
            return piece.firstPage() == pages.size()
                    && piece.attempt() == first.attempt()
                    && piece.edge() == first.edge()
                    && piece.partition() == first.partition()
                    && piece.errand().equals(first.errand());
        }
    }

    private final RunContext run;
    private final Map<Long, Slot> slots = new LinkedHashMap<>();
    /** A sender sends one block after another, so it has at most one half-way. */
    private final Map<String, Partial> partials = new HashMap<>();

    private final Map<String, Long> pieceMillis = new HashMap<>();

    private final BiConsumer<Block, Slot> onEntry;

    /** @param onEntry learns of each block that is the first of its producer in its slot */
    Inbox(RunContext run, BiConsumer<Block, Slot> onEntry) {
        this.onEntry = onEntry;
        this.run = run;
    }

    Slot slot(int edge, int partition) {
        Slot known = find(edge, partition);
        if (known != null) {
            return known;
        }
        EdgeShape shape = run.edge(edge);
        Slot slot = shape.spread() == Spread.FORWARD
                ? new Slot(edge, partition, partition, 1)
                : new Slot(
                        edge,
                        partition,
                        0,
                        run.shape().stages().get(shape.producer()).tasks());
        slots.put(key(edge, partition), slot);
        return slot;
    }

    @Nullable
    Slot find(int edge, int partition) {
        return slots.get(key(edge, partition));
    }

    private static long key(int edge, int partition) {
        return ((long) edge << 32) | partition;
    }

    void offer(Block block) {
        Slot slot = slot(block.edge, block.partition);
        if (slot.offer(block)) {
            slot.arrivalMillis = run.now();
            onEntry.accept(block, slot);
            if (slot.isComplete()) {
                List.copyOf(slot.readers).forEach(Gathering::checkComplete);
            }
        }
    }

    /**
     * Hands on each block that the message completes; the receiver retains what it keeps.
     *
     * @return false if any part was damaged or out of place, so that the sender has to start its blocks again
     */
    boolean assemble(PeerMessage.Blocks message, List<Page> pages, BiConsumer<Errand, Block> receiver) {
        if (message.pageCount() != pages.size()) {
            pages.forEach(Page::free);
            return false;
        }
        if (!message.pieces().isEmpty()) {
            pieceMillis.put(message.from(), run.now());
        }
        boolean sound = true;
        int next = 0;
        for (Piece piece : message.pieces()) {
            sound &= add(message.from(), piece, pages.subList(next, next + piece.pages()), receiver);
            next += piece.pages();
        }
        return sound;
    }

    private boolean add(String from, Piece piece, List<Page> pages, BiConsumer<Errand, Block> receiver) {
        List<Page> all = pages;
        if (piece.pages() < piece.blockPages()) {
            if (piece.firstPage() == 0) {
                dropPartial(from);
                partials.put(from, new Partial(piece, new ArrayList<>()));
            }
            Partial partial = partials.get(from);
            if (partial == null || !partial.continuesWith(piece)) {
                pages.forEach(Page::free);
                return false;
            }
            partial.pages().addAll(pages);
            if (partial.pages().size() < piece.blockPages()) {
                return true;
            }
            partials.remove(from);
            all = partial.pages();
        }
        var block = new Block(piece.edge(), piece.producer(), piece.partition(), piece.attempt(), piece.digest(), all);
        boolean sound = block.bytes == piece.blockBytes() && block.checksum == piece.blockChecksum();
        if (sound) {
            block.uncounted = true;
            receiver.accept(piece.errand(), block);
        }
        block.release();
        return sound;
    }

    private void dropPartial(String from) {
        Partial partial = partials.remove(from);
        if (partial != null) {
            partial.pages().forEach(Page::free);
        }
    }

    /** When the worker last sent any part of a block. */
    long pieceMillis(String from) {
        return pieceMillis.getOrDefault(from, 0L);
    }

    /** A reader is done with a slot. */
    void leave(Slot slot, Gathering reader, boolean finished) {
        slot.readers.remove(reader);
        EdgeShape edge = run.edge(slot.edge);
        if (finished
                && edge.spread() != Spread.BROADCAST
                && ++slot.reads >= edge.consumers().size()) {
            slot.blocks().forEach(Block::cool);
            // A streamed block is nowhere else, and the task may have to run again. But a large edge is streamed to
            // spare the disk.
            slot.unwanted |= !edge.forgets() || run.withholders.containsKey(slot.edge);
        }
        dropIfUnwanted(slot);
    }

    void release(int edge) {
        for (Slot slot : List.copyOf(slots.values())) {
            slot.unwanted |= slot.edge == edge;
            dropIfUnwanted(slot);
        }
    }

    private void dropIfUnwanted(Slot slot) {
        if (slot.unwanted && slot.readers.isEmpty()) {
            slot.blocks().forEach(slot::drop);
            slots.remove(key(slot.edge, slot.partition));
        }
    }

    void close() {
        slots.values().forEach(slot -> slot.blocks().forEach(slot::drop));
        slots.clear();
        List.copyOf(partials.keySet()).forEach(this::dropPartial);
    }
}
