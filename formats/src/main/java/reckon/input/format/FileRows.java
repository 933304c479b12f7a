package reckon.input.format;

import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.columns.Vector;

/** The rows of one split, a window at a time. A column is decoded only at the rows that are asked for. */
public interface FileRows extends AutoCloseable {
    /** Moves on to the next window, and returns its rows: about {@code maxRows} at most, and 0 at the end. */
    int advance(int maxRows);

    /** A wanted column at some ascending rows of the window. Each is read at most once a window. */
    Vector read(int column, int[] rows, int count);

    /** As {@link #read}, for a caller that keeps none of the numbers or codes. */
    default Vector view(int column, int[] rows, int count, Scratch scratch) {
        return read(column, rows, count);
    }

    /**
     * Writes those of some rows that pass a filter of one column to {@code selected}, if it has a cheaper way than to read
     * them. The column must not have been read in this window, and still may be, at any of these rows.
     *
     * @return their count, or -1 if it has no such way
     */
    default int select(int column, int[] rows, int count, RowFilter filter, int[] selected) {
        return -1;
    }

    /** Fails if one of these rows of the window has a value that must fit its type, read or not, and does not, or is no record. */
    default void check(int[] rows, int count, Kept kept) {}

    /**
     * Whether it has let a line pass that a scan with other filters, or of other pieces, might refuse. It is known after the last
     * window.
     */
    default boolean hasDoubts() {
        return false;
    }

    /** The rows that are in no window, since their bounds show that none of them is wanted. */
    default long skippedRows() {
        return 0;
    }

    @Override
    default void close() {}
}
