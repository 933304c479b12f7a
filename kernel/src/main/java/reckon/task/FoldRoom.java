package reckon.task;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.plan.Fold;

/**
 * Holds folded operators in the memory that running tasks leave unused. A task that needs the room takes it, and what
 * was folded there is lost; its blocks are still held. Safe for any thread.
 */
final class FoldRoom {
    /** A fold stops short of this share of the room, so that a scan beside it does not push it out. */
    private static final double MOST_FILLED = 0.95;

    final class Held implements Fold.State {
        // Guarded by the room's lock. Only one thread at a time folds into it, and none once its task has begun.
        private @Nullable Folded folded;
        private long bytes;

        @Override
        public void drop() {
            var _ = take();
        }

        /** Null if it is lost. From now on the caller answers for its memory. */
        @Nullable
        Folded take() {
            synchronized (FoldRoom.this) {
                Folded taken = folded;
                folded = null;
                foldedBytes -= bytes;
                bytes = 0;
                held.remove(this);
                return taken;
            }
        }
    }

    private final long limitBytes;
    private final SequencedSet<Held> held = new LinkedHashSet<>();
    private long foldedBytes;
    private long taskBytes;

    FoldRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Running tasks now use so many bytes more, or fewer. */
    synchronized void charge(long bytes) {
        taskBytes += bytes;
        while (taskBytes + foldedBytes > limitBytes && !held.isEmpty()) {
            held.getLast().drop();
        }
    }

    /** As {@link Kernel#fold}. */
    Fold.Outcome fold(Fold fold, Fold.@Nullable State earlier, IntFunction<Iterator<byte[]>> pages, boolean last) {
        Held state = earlier == null ? hold(Folded.start(fold)) : (Held) earlier;
        if (!(peek(state) instanceof Folded.Open open)) {
            return new Fold.Outcome.Lost();
        }
        if (roomBytes() <= 0) {
            return new Fold.Outcome.Full(state);
        }
        try {
            // A reference to stored rows is no page that can be decoded, so such blocks are left to the task.
            BatchStream rows = Folded.rowsOf(fold, (edge, positions) -> Folded.rowsOf(pages.apply(edge), positions));
            for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
                open.add(batch);
                if (!keep(state, open)) {
                    return new Fold.Outcome.Lost();
                }
            }
            return !last || keep(state, open.close(roomBytes()))
                    ? new Fold.Outcome.Took(state)
                    : new Fold.Outcome.Lost();
        } catch (RuntimeException | OutOfMemoryError e) {
            // Half a block may be in it. The task meets the same rows, and reports whatever is wrong with them.
            state.drop();
            return new Fold.Outcome.Lost();
        }
    }

    private synchronized Held hold(@Nullable Folded folded) {
        Held state = new Held();
        if (folded != null) {
            state.folded = folded;
            held.add(state);
        }
        return state;
    }

    private synchronized @Nullable Folded peek(Held state) {
        return state.folded;
    }

    private synchronized long roomBytes() {
        return (long) (MOST_FILLED * (double) limitBytes) - taskBytes - foldedBytes;
    }

    /** Returns whether the state is still held. */
    private synchronized boolean keep(Held state, Folded folded) {
        if (state.folded != null) {
            state.folded = folded;
            foldedBytes += folded.bytes() - state.bytes;
            state.bytes = folded.bytes();
            charge(0);
        }
        return state.folded != null;
    }
}
