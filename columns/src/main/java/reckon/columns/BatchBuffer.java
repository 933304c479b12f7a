package reckon.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
        int count = rows;
        List<Vector> vectors = new ArrayList<>(columns.size());
        drain(pieces -> vectors.add(Concatenation.of(pieces)));
        return new Batch(count, vectors);
    }

    /** Empties the buffer, and lets go of each column once the reader has seen it. */
    void drain(Consumer<List<Piece>> reader) {
        for (List<Piece> pieces : columns) {
            reader.accept(pieces);
            pieces.clear();
        }
        clear();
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
