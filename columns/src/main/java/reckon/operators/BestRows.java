package reckon.operators;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.HashSlots;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.plan.ReckonException;
import reckon.plan.Rel;

/**
 * Compares the rows of a {@link Dedup}. They stay in the batches in which they came, and a hash table names each key's best
 * so far. A row with a new key is never compared or copied; the order and the ties are read only when two rows meet.
 */
final class BestRows {
    /** The table names a row by its chunk, above this many bits for its place in the chunk. */
    private static final int ROW_BITS = 15;

    static final int MAX_CHUNK_ROWS = 1 << ROW_BITS;
    private static final int MAX_CHUNKS = 1 << (Integer.SIZE - 1 - ROW_BITS);
    private static final int MIN_CHUNK_ROWS = 2048;
    private static final int MIN_CHUNK_BYTES = 1 << 20;

    /** Losers are dropped once they outnumber the winners and take this much. */
    private static final long MIN_GARBAGE_BYTES = 1 << 20;

    /** @param keys each is made when it is first compared */
    private record Chunk(Batch rows, Vector[] keys, boolean[] lost) {
        Batch winners() {
            int[] positions = new int[lost.length];
            int count = 0;
            for (int row = 0; row < lost.length; row++) {
                positions[count] = row;
                count += lost[row] ? 0 : 1;
            }
            return Deferred.select(rows, positions, count);
        }
    }

    private final Ordering ordering;
    private final int keyCount;
    private final BatchBuffer pending = new BatchBuffer();
    private final List<Chunk> chunks = new ArrayList<>();
    private HashSlots slots = new HashSlots();
    private long heldRows;
    private long heldBytes;
    private long losers;

    BestRows(Rel.Dedup rel) {
        ordering = Ordering.of(rel.keys(), rel.orderBy(), rel.ties(), rel.columns());
        keyCount = rel.keys().size();
    }

    void add(Batch batch) {
        hold(batch);
        if (losers * 2 > heldRows && heldBytes / 2 > MIN_GARBAGE_BYTES) {
            BatchStream winners = finish();
            for (Batch kept = winners.next(); kept != null; kept = winners.next()) {
                hold(kept);
            }
        }
    }

    /** The table counts three times, since a large one may have to double while it is still held. */
    long neededBytes() {
        return heldBytes + pending.bytes() + 3 * slots.sizeInBytes();
    }

    BatchStream finish() {
        absorbPending();
        Queue<Chunk> left = new ArrayDeque<>(chunks);
        chunks.clear();
        slots = new HashSlots();
        heldRows = 0;
        heldBytes = 0;
        losers = 0;
        return Batches.coalesce(() -> left.isEmpty() ? null : left.remove().winners(), MIN_CHUNK_ROWS / 2);
    }

    private void hold(Batch batch) {
        pending.add(batch);
        if (pending.rows() >= MIN_CHUNK_ROWS || pending.bytes() >= MIN_CHUNK_BYTES) {
            absorbPending();
        }
    }

    private void absorbPending() {
        if (pending.rows() == 0) {
            return;
        }
        Batch batch = pending.take();
        heldBytes += Batches.sizeInBytes(batch) + batch.rows();
        for (int from = 0; from < batch.rows(); from += MAX_CHUNK_ROWS) {
            absorb(Batches.slice(batch, from, Math.min(MAX_CHUNK_ROWS, batch.rows() - from)));
        }
    }

    private void absorb(Batch batch) {
        if (chunks.size() == MAX_CHUNKS) {
            throw new ReckonException(ReckonException.Kind.MEMORY, "One task cannot hold " + heldRows + " rows");
        }
        Chunk chunk = new Chunk(batch, new Vector[ordering.size()], new boolean[batch.rows()]);
        for (int column = 0; column < keyCount; column++) {
            make(chunk, column);
        }
        int firstName = chunks.size() << ROW_BITS;
        chunks.add(chunk);
        heldRows += batch.rows();
        slots.reserve(heldRows - losers);
        long[] hashes = Hashes.ofRows(
                new Batch(batch.rows(), Arrays.asList(chunk.keys()).subList(0, keyCount)));
        for (int from = 0; from < hashes.length; from += HashSlots.PREFETCHED_ROWS) {
            insert(chunk, firstName, hashes, from, Math.min(hashes.length, from + HashSlots.PREFETCHED_ROWS));
        }
    }

    private void make(Chunk chunk, int column) {
        if (chunk.keys()[column] == null) {
            chunk.keys()[column] = ordering.keyOf(chunk.rows(), column);
        }
    }

    private boolean beats(Chunk chunk, int row, Chunk holder, int heldRow) {
        int order = 0;
        for (int column = keyCount; order == 0 && column < ordering.size(); column++) {
            make(chunk, column);
            make(holder, column);
            order = ordering.compare(chunk.keys(), row, holder.keys(), heldRow, column, column + 1);
        }
        return order < 0;
    }

    private void insert(Chunk chunk, int firstName, long[] hashes, int from, int to) {
        HashSlots table = slots;
        table.prefetch(hashes, from, to);
        for (int row = from; row < to; row++) {
            int slot = table.find(hashes[row]);
            if (table.get(slot) == HashSlots.FREE) {
                table.set(slot, hashes[row], firstName + row);
            } else {
                challenge(chunk, row, firstName + row, hashes[row], slot);
            }
        }
    }

    private void challenge(Chunk chunk, int row, int name, long hash, int firstSlot) {
        int slot = firstSlot;
        for (; slots.get(slot) != HashSlots.FREE; slot = slots.findAfter(hash, slot)) {
            Chunk holder = chunks.get(slots.get(slot) >>> ROW_BITS);
            int heldRow = slots.get(slot) & (MAX_CHUNK_ROWS - 1);
            if (ordering.compare(chunk.keys(), row, holder.keys(), heldRow, 0, keyCount) == 0) {
                losers++;
                if (!beats(chunk, row, holder, heldRow)) {
                    chunk.lost()[row] = true;
                    return;
                }
                holder.lost()[heldRow] = true;
                break;
            }
        }
        slots.set(slot, hash, name);
    }
}
