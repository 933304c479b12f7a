package reckon.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import reckon.columns.Concatenation.Piece;

/** Collects batches and joins them, one column at a time, so that the rows are never held twice. */
public final class BatchBuffer {
    private final List<List<Piece>> columns = new ArrayList<>();
    private final List<Integer> batchRows = new ArrayList<>();
    private int rows;
    private long bytes;

    public void add(Batch batch) {
        if (batch.rows() == 0) {
            return;
        }
        for (int i = 0; i < batch.vectors().size(); i++) {
            if (i == columns.size()) {
                columns.add(new ArrayList<>());
            }
            Vector vector = Vectors.trim(batch.vector(i), batch.rows());
            columns.get(i).add(new Piece(vector, batch.rows()));
            bytes += Vectors.sizeInBytes(vector, batch.rows());
        }
        batchRows.add(batch.rows());
        rows = Vectors.arrayLength((long) rows + batch.rows());
    }

    public int rows() {
        return rows;
    }

    public long bytes() {
        return bytes;
    }

    /** Empties the buffer, which must have rows, into one batch. */
    public Batch take() {
        return take(UnaryOperator.identity());
    }

    /** Like {@link #take()}, with a step that reorders each column while it is still in the cache. */
    Batch take(UnaryOperator<Vector> reorder) {
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (List<Piece> pieces : columns) {
            Vector whole = Concatenation.of(pieces);
            pieces.clear();
            vectors.add(reorder.apply(whole));
        }
        Batch batch = new Batch(rows, vectors);
        clear();
        return batch;
    }

    /** Empties the buffer without a copy, into the batches that it was given. */
    public List<Batch> takeParts() {
        List<Batch> parts = new ArrayList<>();
        for (int partRows : batchRows) {
            int part = parts.size();
            parts.add(new Batch(
                    partRows,
                    columns.stream().map(pieces -> pieces.get(part).vector()).toList()));
        }
        clear();
        return parts;
    }

    private void clear() {
        columns.clear();
        batchRows.clear();
        rows = 0;
        bytes = 0;
    }
}
