package reckon.operators;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.Hashes;
import reckon.columns.Scratch;
import reckon.plan.Lists;
import reckon.plan.Rel;

/**
 * Keeps the first row of each key. Most keys usually have one row, so it holds the rows as they came, with a hash of each
 * key, and reads no other column. At the end a row whose hash is alone has won, and only the rest go to {@link Rivals}. Once
 * many keys are seen to repeat, all rows go to {@link BestRows}, which drops the losers as they come.
 */
public final class Dedup implements BlockingOperator {
    private static final int MIN_CHUNK_ROWS = 1024;
    private static final long MIN_CHUNK_BYTES = 1 << 20;

    /** It looks at the share of repeated keys when it holds this much, and then each time that has grown fourfold. */
    private static final long FIRST_LOOK_BYTES = 1 << 20;

    private static final double MOST_REPEATED = 0.3;

    /** The hash, the filters, and a table of twice as many slots as rows, in case that all keys repeat. */
    private static final int BYTES_PER_ROW = Integer.BYTES + Repeats.BYTES_PER_ROW + 2 * Long.BYTES;

    private record Chunk(Batch rows, int[] hashes) {
        void copyHashes(int[] positions, int[] target, int at) {
            for (int i = 0; i < positions.length; i++) {
                target[at + i] = hashes[positions[i]];
            }
        }
    }

    /** @param losers ascending */
    private record Judged(Batch rows, int[] losers) {
        Batch winners() {
            int[] positions = new int[rows.rows() - losers.length];
            for (int i = 0; i <= losers.length; i++) {
                fill(positions, i == 0 ? 0 : losers[i - 1] + 1, i == losers.length ? rows.rows() : losers[i], i);
            }
            return Deferred.select(rows, positions, positions.length);
        }

        private static void fill(int[] positions, int from, int to, int skipped) {
            for (int row = from; row < to; row++) {
                positions[row - skipped] = row;
            }
        }
    }

    private final Rel.Dedup rel;
    private final Canonical keys;
    private final BatchBuffer pending = new BatchBuffer();
    private final List<Chunk> chunks = new ArrayList<>();
    private @Nullable BestRows best;
    private long heldBytes;
    private long nextLookBytes = FIRST_LOOK_BYTES;

    public Dedup(Rel.Dedup rel) {
        this.rel = rel;
        this.keys = new Canonical(rel.keys(), rel.columns());
    }

    @Override
    public void add(Batch batch) {
        if (best != null) {
            best.add(batch);
        } else if (batch.rows() >= MIN_CHUNK_ROWS && batch.vectors() instanceof Deferred) {
            hold(batch);
        } else {
            pending.add(batch);
            if (pending.rows() >= MIN_CHUNK_ROWS || pending.bytes() >= MIN_CHUNK_BYTES) {
                holdPending();
            }
        }
        if (heldBytes >= nextLookBytes) {
            look();
        }
    }

    private void holdPending() {
        if (pending.rows() > 0) {
            hold(pending.take());
        }
    }

    private void hold(Batch batch) {
        for (int from = 0; from < batch.rows(); from += BestRows.MAX_CHUNK_ROWS) {
            holdChunk(Batches.slice(batch, from, Math.min(BestRows.MAX_CHUNK_ROWS, batch.rows() - from)));
        }
    }

    private void holdChunk(Batch batch) {
        Batch held = Deferred.toReread(batch);
        int[] hashes;
        try (Scratch scratch = Scratch.open()) {
            hashes = Hashes.tagsOf(keys.of(scratch.view(held)));
        }
        chunks.add(new Chunk(held, hashes));
        heldBytes +=
                Math.max(Deferred.heldBytes(held), Deferred.madeBytes(held)) + (long) BYTES_PER_ROW * hashes.length;
    }

    private void look() {
        nextLookBytes = 4 * heldBytes;
        int[] last = chunks.getLast().hashes();
        if (Repeats.countOf(last, Lists.map(chunks, Chunk::hashes)) > MOST_REPEATED * last.length) {
            best = compareAll(takeChunks());
        }
    }

    private BestRows compareAll(Queue<Chunk> left) {
        BestRows all = new BestRows(rel);
        while (!left.isEmpty()) {
            all.add(left.remove().rows());
        }
        return all;
    }

    private Queue<Chunk> takeChunks() {
        holdPending();
        Queue<Chunk> all = new ArrayDeque<>(chunks);
        chunks.clear();
        heldBytes = 0;
        return all;
    }

    @Override
    public long neededBytes() {
        return best != null ? best.neededBytes() : heldBytes + pending.bytes();
    }

    @Override
    public BatchStream finish() {
        if (best != null) {
            return best.finish();
        }
        Queue<Chunk> left = takeChunks();
        Repeats repeats = new Repeats(left.stream().map(Chunk::hashes).toList());
        Queue<int[]> contests = new ArrayDeque<>();
        long rows = 0;
        long contestedRows = 0;
        for (Chunk chunk : left) {
            int[] contested = repeats.among(chunk.hashes());
            contests.add(contested);
            rows += chunk.hashes().length;
            contestedRows += contested.length;
        }
        // Rivals are copied while their chunks are held, and there is no room for that if keys repeated after the last
        // look.
        if (contestedRows > MOST_REPEATED * rows) {
            return compareAll(left).finish();
        }
        Queue<Judged> judged = judge(List.copyOf(left), List.copyOf(contests));
        return Batches.coalesce(() -> judged.isEmpty() ? null : judged.remove().winners(), MIN_CHUNK_ROWS / 2);
    }

    /** @param contests for each chunk, the rows that have, or seem to have, a rival */
    private Queue<Judged> judge(List<Chunk> all, List<int[]> contests) {
        List<Batch> rivals = new ArrayList<>();
        int[] tags = new int[contests.stream().mapToInt(rows -> rows.length).sum()];
        for (int i = 0, at = 0; i < all.size(); at += contests.get(i++).length) {
            rivals.add(Deferred.select(all.get(i).rows(), contests.get(i), contests.get(i).length));
            all.get(i).copyHashes(contests.get(i), tags, at);
        }
        boolean[] lost = Rivals.losers(rel, rivals, tags);
        Queue<Judged> judged = new ArrayDeque<>();
        int next = 0;
        for (int i = 0; i < all.size(); i++) {
            int[] losers = contests.get(i);
            int count = 0;
            for (int row : losers) {
                losers[count] = row;
                count += lost[next++] ? 1 : 0;
            }
            judged.add(new Judged(all.get(i).rows(), Arrays.copyOf(losers, count)));
        }
        return judged;
    }

    @Override
    public BatchStream giveUp() {
        return finish();
    }
}
