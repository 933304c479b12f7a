package reckon.input.format;

import reckon.columns.Vector;

/** A file without rows, whatever columns it has. */
public final class NoRows implements FileRows {
    @Override
    public int advance(int maxRows) {
        return 0;
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        throw new IllegalStateException("There is no window to read");
    }
}
