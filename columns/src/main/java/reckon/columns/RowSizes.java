package reckon.columns;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What rows take once each has its own copy of its values. That can be far more than they take in a batch, where many
 * may share a word of a dictionary.
 */
public final class RowSizes {
    private RowSizes() {}

    public static long of(Batch batch, int row) {
        return of(batch.vectors(), row, row + 1);
    }

    public static long total(Batch batch) {
        return of(batch.vectors(), 0, batch.rows());
    }

    /** No row takes more. */
    public static long widest(Batch batch) {
        long bytes = 0;
        for (Vector vector : batch.vectors()) {
            int rows = vector instanceof Vector.Longs || vector instanceof Vector.Wides
                    ? Math.min(1, batch.rows())
                    : batch.rows();
            long most = 0;
            for (int row = 0; row < rows; row++) {
                most = Math.max(most, of(vector, row, row + 1));
            }
            bytes += most;
        }
        return bytes;
    }

    /** The same rows, in batches of at most so many bytes, or of one row. */
    public static BatchStream cut(BatchStream input, long mostBytes) {
        return new BatchStream() {
            private Batch batch = new Batch(0, List.of());
            private int position;
            // The most rows to try next.
            private int fitting;

            @Override
            public @Nullable Batch next() {
                if (position == batch.rows()) {
                    Batch whole = input.next();
                    if (whole == null || total(whole) <= mostBytes) {
                        return whole;
                    }
                    batch = whole;
                    position = 0;
                    fitting = whole.rows();
                }
                int from = position;
                int count = Math.min(batch.rows() - from, fitting);
                for (long bytes = of(batch.vectors(), from, from + count);
                        count > 1 && bytes > mostBytes;
                        bytes = of(batch.vectors(), from, from + count)) {
                    count = (int) Math.clamp((double) count * mostBytes / bytes, 1, count - 1);
                }
                position += count;
                fitting = (int) Math.min(2L * count, Integer.MAX_VALUE);
                return Batches.slice(batch, from, position - from);
            }
        };
    }

    private static long of(List<Vector> vectors, int from, int to) {
        long bytes = 0;
        for (Vector vector : vectors) {
            bytes += of(vector, from, to);
        }
        return bytes;
    }

    private static long of(Vector vector, int from, int to) {
        long rows = (long) to - from;
        return switch (vector) {
            case Vector.Longs _ -> Long.BYTES * rows;
            case Vector.Wides _ -> 2 * Long.BYTES * rows;
            case Vector.Bytes v -> Integer.BYTES * rows + v.offsets()[to] - v.offsets()[from];
            case Vector.Dictionary v -> {
                int[] offsets = v.words().offsets();
                long bytes = Integer.BYTES * rows;
                for (int row = from; row < to; row++) {
                    bytes += v.isNull(row) ? 0 : offsets[v.codes()[row] + 1] - offsets[v.codes()[row]];
                }
                yield bytes;
            }
            case Vector.Lists v -> Integer.BYTES * rows + of(v.elements(), v.offsets()[from], v.offsets()[to]);
            case Vector.Structs v -> of(v.fields(), from, to);
        };
    }
}
