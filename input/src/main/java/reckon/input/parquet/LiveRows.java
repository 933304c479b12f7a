package reckon.input.parquet;

import java.util.function.LongSupplier;
import org.roaringbitmap.longlong.LongIterator;
import reckon.columns.Vector;
import reckon.input.format.FileRows;

/** The rows of a table's file that have not been deleted. No filter sees the others. */
public final class LiveRows implements FileRows {
    private final FileRows all;
    private final LongSupplier position;
    private final LongIterator deleted;
    private long nextDeleted = -1;
    /** For each row of the window, its place among all rows of that window. */
    private int[] places = new int[0];

    /**
     * @param position in the file, of the first row of the current window of {@code all}
     * @param deleted ascending positions in the file
     */
    public LiveRows(FileRows all, LongSupplier position, LongIterator deleted) {
        this.all = all;
        this.position = position;
        this.deleted = deleted;
    }

    @Override
    public int advance(int maxRows) {
        int live = 0;
        for (int rows; live == 0 && (rows = all.advance(maxRows)) > 0; ) {
            if (places.length < rows) {
                places = new int[rows];
            }
            long first = position.getAsLong();
            for (int row = 0; row < rows; row++) {
                while (nextDeleted < first + row) {
                    nextDeleted = deleted.hasNext() ? deleted.next() : Long.MAX_VALUE;
                }
                places[live] = row;
                live += nextDeleted == first + row ? 0 : 1;
            }
        }
        return live;
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        int[] stored = new int[count];
        for (int i = 0; i < count; i++) {
            stored[i] = places[rows[i]];
        }
        return all.read(column, stored, count);
    }

    @Override
    public long skippedRows() {
        return all.skippedRows();
    }

    @Override
    public void close() {
        all.close();
    }
}
