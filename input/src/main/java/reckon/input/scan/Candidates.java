package reckon.input.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FileRows;
import reckon.input.format.Kept;

/** The rows of a window that have passed the filters so far, and the columns that were read for those. */
final class Candidates {
    private static final int[] ALL_ROWS =
            IntStream.range(0, Selection.MAX_WINDOW_ROWS).toArray();

    private final FileRows window;
    private final int windowRows;
    private final int[] lastUses;
    private final Scratch scratch;
    private final @Nullable Vector[] vectors;
    private final boolean[] lent;
    private int[] rows;
    private int count;
    private int @Nullable [] spare;

    /** @param lastUses by column, the number of the last filter that needs it, and a greater one for an output */
    Candidates(FileRows window, int windowRows, int[] lastUses, Scratch scratch) {
        this.window = window;
        this.windowRows = windowRows;
        this.lastUses = lastUses;
        this.scratch = scratch;
        vectors = new Vector[lastUses.length];
        lent = new boolean[lastUses.length];
        rows = windowRows <= ALL_ROWS.length
                ? ALL_ROWS
                : IntStream.range(0, windowRows).toArray();
        count = windowRows;
    }

    /** Drops the rows that fail the filter of this number, and returns whether any are left. */
    boolean keep(int number, RowFilter filter, int[] inputs) {
        int[] passing = spare == null ? scratch.ints(count) : spare;
        int passed = inputs.length == 1 && holdsNothing() ? window.select(inputs[0], rows, count, filter, passing) : -1;
        if (passed < 0) {
            passed = filter.select(view(inputs), passing);
            narrowVectors(number, passing, passed);
            if (count < windowRows) {
                toRows(rows, passing, passed);
            }
        }
        spare = passing;
        if (passed < count) {
            spare = count == windowRows ? null : rows;
            rows = passing;
            count = passed;
        }
        return count > 0;
    }

    private boolean holdsNothing() {
        for (Vector vector : vectors) {
            if (vector != null) {
                return false;
            }
        }
        return true;
    }

    private static void toRows(int[] rows, int[] indexes, int count) {
        for (int i = 0; i < count; i++) {
            indexes[i] = rows[indexes[i]];
        }
    }

    private Batch view(int[] columns) {
        List<Vector> batch = new ArrayList<>(columns.length);
        for (int column : columns) {
            Vector vector = vectors[column];
            if (vector == null) {
                vector = window.view(column, rows, count, scratch);
                vectors[column] = vector;
                lent[column] = true;
            }
            batch.add(vector);
        }
        return new Batch(count, batch);
    }

    private void narrowVectors(int filter, int[] passing, int passed) {
        for (int column = 0; column < vectors.length; column++) {
            Vector vector = lastUses[column] > filter ? vectors[column] : null;
            vectors[column] = vector == null || passed == count ? vector : Vectors.gather(vector, passing, passed);
            lent[column] &= passed == count;
        }
    }

    Batch read(int[] columns) {
        List<Vector> batch = new ArrayList<>(columns.length);
        for (int column : columns) {
            Vector vector = vectors[column];
            if (vector == null || lent[column]) {
                vector = vector == null ? window.read(column, rows, count) : Scratch.keep(vector, count);
                vectors[column] = vector;
                lent[column] = false;
            }
            batch.add(vector);
        }
        return new Batch(count, batch);
    }

    void check(Kept kept) {
        window.check(rows, count, kept);
    }
}
