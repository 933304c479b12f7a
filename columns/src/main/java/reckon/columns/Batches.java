package reckon.columns;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Type;

/** What {@link Vectors} does, for all columns at once. */
public final class Batches {
    private Batches() {}

    public static Batch empty(List<Type> types) {
        return new Batch(0, types.stream().map(type -> Vectors.nulls(type, 0)).toList());
    }

    public static Batch gather(Batch batch, int[] positions, int count) {
        Vector[] vectors = new Vector[batch.vectors().size()];
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = Vectors.gather(batch.vector(i), positions, count);
        }
        return new Batch(count, Arrays.asList(vectors));
    }

    /** Like {@link #gather} for positions that ascend, so that taking all rows needs no copy. */
    public static Batch keep(Batch batch, int[] ascending, int count) {
        return count == batch.rows() ? batch : gather(batch, ascending, count);
    }

    public static Batch slice(Batch batch, int from, int count) {
        if (from == 0 && count == batch.rows()) {
            return batch;
        }
        return new Batch(
                count,
                batch.vectors().stream()
                        .map(vector -> Vectors.slice(vector, from, count))
                        .toList());
    }

    /** The rows of one or more batches, in order. */
    public static Batch concatenate(List<Batch> batches) {
        BatchBuffer buffer = new BatchBuffer();
        batches.forEach(buffer::add);
        return buffer.rows() == 0 ? batches.getFirst() : buffer.take();
    }

    /** The columns at these positions. */
    public static Batch pick(Batch batch, int[] columns) {
        if (batch.vectors() instanceof Deferred deferred) {
            return new Batch(batch.rows(), deferred.pick(columns));
        }
        Vector[] vectors = new Vector[columns.length];
        for (int i = 0; i < columns.length; i++) {
            vectors[i] = batch.vector(columns[i]);
        }
        return new Batch(batch.rows(), Arrays.asList(vectors));
    }

    /** The batch's columns, then more. */
    public static Batch extend(Batch batch, List<Vector> more) {
        if (batch.vectors() instanceof Deferred || more instanceof Deferred) {
            return new Batch(batch.rows(), Deferred.beside(batch, new Batch(batch.rows(), more)));
        }
        List<Vector> vectors = new ArrayList<>(batch.vectors());
        vectors.addAll(more);
        return new Batch(batch.rows(), vectors);
    }

    /** Where each wanted column stands in the layout. */
    public static int[] positions(List<Column> wanted, List<Column> layout) {
        int[] positions = new int[wanted.size()];
        for (int i = 0; i < positions.length; i++) {
            int position = 0;
            while (position < layout.size()
                    && layout.get(position).id() != wanted.get(i).id()) {
                position++;
            }
            if (position == layout.size()) {
                throw new IllegalArgumentException(wanted.get(i) + " is not one of " + layout);
            }
            positions[i] = position;
        }
        return positions;
    }

    public static long sizeInBytes(Batch batch) {
        long bytes = 0;
        for (Vector vector : batch.vectors()) {
            bytes += Vectors.sizeInBytes(vector, batch.rows());
        }
        return bytes;
    }

    /** Streams the batches that have rows, and lets go of each as it is read. */
    public static BatchStream stream(List<Batch> batches) {
        Queue<Batch> left = new ArrayDeque<>(batches);
        left.removeIf(batch -> batch.rows() == 0);
        return left::poll;
    }

    /** Reads a stream to its end, and closes it. */
    public static Batch collect(BatchStream stream, List<Type> types) {
        try (stream) {
            BatchBuffer buffer = new BatchBuffer();
            for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
                buffer.add(batch);
            }
            return buffer.rows() == 0 ? empty(types) : buffer.take();
        }
    }

    /** Joins small batches until they have {@code minimumRows}, or a megabyte. */
    public static BatchStream coalesce(BatchStream input, int minimumRows) {
        return new BatchStream() {
            private final BatchBuffer buffer = new BatchBuffer();
            private boolean ended;

            @Override
            public @Nullable Batch next() {
                while (!ended && buffer.rows() < minimumRows && buffer.bytes() < 1 << 20) {
                    Batch batch = input.next();
                    if (batch == null) {
                        ended = true;
                    } else if (batch.rows() >= minimumRows && buffer.rows() == 0) {
                        return batch;
                    } else {
                        buffer.add(batch);
                    }
                }
                return buffer.rows() == 0 ? null : buffer.take();
            }

            @Override
            public void close() {
                input.close();
            }
        };
    }
}
