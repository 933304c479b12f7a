package reckon.columns;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Longs;

/** Collects batches and joins them, one column at a time, so that the rows are never held twice. */
public final class BatchBuffer {
    private final List<Batch> batches = new ArrayList<>();
    private int rows;
    private long bytes;
    private long[] textBytes = {};

    public void add(Batch batch) {
        if (batch.rows() == 0) {
            return;
        }
        Batch held = Deferred.toHold(batch);
        if (held.vectors() instanceof Deferred) {
            bytes += Math.max(Deferred.heldBytes(held), Deferred.madeBytes(held));
        } else {
            Vector[] vectors = new Vector[held.vectors().size()];
            for (int i = 0; i < vectors.length; i++) {
                vectors[i] = Vectors.trim(held.vector(i), held.rows());
                bytes += Vectors.sizeInBytes(vectors[i], held.rows());
            }
            held = new Batch(held.rows(), Arrays.asList(vectors));
        }
        textBytes = batches.isEmpty() ? new long[held.vectors().size()] : textBytes;
        for (int column = 0; column < textBytes.length; column++) {
            textBytes[column] += Deferred.plainTextBytes(held, column);
        }
        batches.add(held);
        rows = Vectors.arrayLength((long) rows + batch.rows());
    }

    public int rows() {
        return rows;
    }

    /** The buffer must have rows. */
    int columns() {
        return batches.getFirst().vectors().size();
    }

    public long bytes() {
        return bytes;
    }

    /** Empties the buffer, which must have rows, into one batch. */
    public Batch take() {
        Vector[] vectors = new Vector[columns()];
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = batches.size() > 1 && longTextBytes(i) > 0
                    ? texts(i).gather(null, 0, rows)
                    : column(i, Scratch.NONE);
            drop(i);
        }
        Batch all = new Batch(rows, Arrays.asList(vectors));
        clear();
        return all;
    }

    /** All rows of one column. The buffer must have rows. */
    public Vector column(int column, Scratch scratch) {
        return Concatenation.of(pieces(column, scratch), scratch);
    }

    /** The size of a column if it has texts that are long enough for {@link #texts}. Else 0. */
    public long longTextBytes(int column) {
        return rows > 0 && TextRefs.pay(textBytes[column], rows) ? textBytes[column] : 0;
    }

    /** Of all columns. */
    long longTextBytes() {
        long sum = 0;
        for (int column = 0; column < textBytes.length; column++) {
            sum += longTextBytes(column);
        }
        return sum;
    }

    /** All rows of a column of texts, without a copy. They outlast the buffer. */
    public TextRefs texts(int column) {
        var texts = new TextRefs(rows);
        batches.forEach(batch -> Deferred.refer(batch, column, texts));
        return texts;
    }

    /** All rows as one batch, whose columns are joined when they are first read. It lasts while nothing is added or dropped. */
    public Batch view(Scratch scratch) {
        Vector[] made = new Vector[columns()];
        return new Batch(rows, new AbstractList<>() {
            @Override
            public Vector get(int column) {
                if (made[column] == null) {
                    made[column] = column(column, scratch);
                }
                return made[column];
            }

            @Override
            public int size() {
                return made.length;
            }
        });
    }

    /** Lets go of a column, which cannot be read again. */
    public void drop(int column) {
        for (Batch batch : batches) {
            if (batch.vectors() instanceof Deferred deferred) {
                deferred.drop(column);
            } else {
                batch.vectors().set(column, Deferred.DROPPED);
            }
        }
    }

    /** A column's rows in one piece if they are numbers, which go from each batch straight to their place. Else each batch's. */
    private List<Piece> pieces(int column, Scratch scratch) {
        if (batches.size() == 1) {
            return List.of(new Piece(scratch.read(batches.getFirst(), column), rows));
        }
        Longs all = numbers(column, null, scratch, (_, _) -> {});
        return all == null ? apart(column) : List.of(new Piece(all, rows));
    }

    /** All rows of one column, in that order. */
    public Vector column(int column, Scatter order, Scratch scratch) {
        Longs all = numbers(column, order, scratch, (_, _) -> {});
        return all == null ? order.ordered(column(column, scratch), scratch) : all;
    }

    /**
     * Null unless the column has numbers.
     *
     * @param order null for that in which they came
     * @param reader sees those of each batch while they are in the cache, with the count of the rows before them
     */
    @Nullable
    Longs numbers(int column, @Nullable Scatter order, Scratch scratch, ObjIntConsumer<Piece> reader) {
        long[] values = null;
        boolean[] nulls = null;
        int at = 0;
        for (Batch batch : batches) {
            try (Scratch brief = Scratch.open()) {
                if (!(brief.read(batch, column) instanceof Longs piece)) {
                    return null;
                }
                values = values == null ? scratch.longs(rows) : values;
                nulls = nulls == null && piece.nulls() != null ? new boolean[rows] : nulls;
                reader.accept(new Piece(piece, batch.rows()), at);
                if (order == null) {
                    copy(piece, batch.rows(), values, nulls, at);
                } else {
                    order.move(piece, at, batch.rows(), values, nulls);
                }
            }
            at += batch.rows();
        }
        return new Longs(values == null ? new long[0] : values, nulls);
    }

    private static void copy(Longs piece, int count, long[] values, boolean @Nullable [] nulls, int at) {
        System.arraycopy(piece.values(), 0, values, at, count);
        if (piece.nulls() != null) {
            System.arraycopy(piece.nulls(), 0, nulls, at, count);
        }
    }

    /** Whether no batch is {@link Deferred}. */
    boolean isMade() {
        return batches.stream().noneMatch(batch -> batch.vectors() instanceof Deferred);
    }

    List<Piece> apart(int column) {
        List<Piece> pieces = new ArrayList<>(batches.size());
        for (Batch batch : batches) {
            pieces.add(new Piece(Scratch.NONE.read(batch, column), batch.rows()));
        }
        return pieces;
    }

    /** Empties the buffer without a copy, into the batches that it was given. */
    public List<Batch> takeParts() {
        List<Batch> parts = List.copyOf(batches);
        clear();
        return parts;
    }

    public void clear() {
        batches.clear();
        rows = 0;
        bytes = 0;
    }
}
