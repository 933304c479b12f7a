package reckon.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Longs;

/** Some {@link Pages} as one batch, whose numbers and plain strings are decoded only for the rows that are read. */
final class PageRun {
    /** No more pages join a run that has this much, so that long values make short batches. */
    private static final int ENOUGH_BYTES = 1 << 19;

    private static final int CACHE_LINE_BYTES = 64;

    /** A reader that wants fewer than one in so many rows needs few of a column's cache lines. */
    private static final long SPARSE_ROWS = 32;

    /** @param starts where each column begins, and then where the last one ends */
    private record Page(byte[] bytes, int firstRow, int rows, int[] starts) {
        PageReader reader(int column) {
            return new PageReader(bytes, starts[column]);
        }

        int form(int column) {
            return bytes[starts[column]] & ~Pages.HAS_NULLS;
        }
    }

    record Encoded(PageRun run, int column, long madeBytes) implements Deferred.Source {
        @Override
        public int rows() {
            return run.rows;
        }

        @Override
        public Vector all() {
            return run.all(column);
        }

        @Override
        public Vector at(int[] ascending, int count) {
            return count == 0 ? Vectors.slice(all(), 0, 0) : run.at(column, ascending, count);
        }
    }

    private final List<Page> pages = new ArrayList<>();
    private int rows;
    private long bytes;

    @SuppressWarnings("UnusedVariable") // Written only, so that the compiler keeps the loads of prefetch.
    private int touched;

    private PageRun() {}

    /** Null when no page with rows is left. */
    static @Nullable Batch next(Iterator<byte[]> pages, int[] columns, int minimumRows) {
        PageRun run = new PageRun();
        while (run.rows < minimumRows && run.bytes < ENOUGH_BYTES && pages.hasNext()) {
            run.add(pages.next());
        }
        return run.rows == 0
                ? null
                : Deferred.of(
                        run.rows, Arrays.stream(columns).mapToObj(run::source).toList());
    }

    private void add(byte[] page) {
        PageReader reader = new PageReader(page, 0);
        int count = reader.readRows();
        if (count > 0) {
            int[] starts = reader.findColumns(count);
            pages.add(new Page(page, rows, count, starts));
            rows += count;
            int headerBytes = 64;
            bytes += page.length + headerBytes + (long) Integer.BYTES * starts.length;
        }
    }

    long sizeInBytes() {
        return bytes;
    }

    /** Dictionaries are decoded at once, since merging their words again for each reader would cost too much. */
    private Deferred.Source source(int column) {
        long madeBytes = 0;
        for (Page page : pages) {
            switch (page.form(column)) {
                case Pages.LONGS -> madeBytes += (long) Long.BYTES * page.rows;
                case Pages.BYTES ->
                    madeBytes +=
                            (long) Integer.BYTES * page.rows + 2L * (page.starts[column + 1] - page.starts[column]);
                default -> {
                    return new Deferred.Whole(all(column), rows);
                }
            }
        }
        return new Encoded(this, column, madeBytes);
    }

    /**
     * Loads the column's bytes, if many rows are wanted, and returns whether any row is NULL. Each page has too few of them for the
     * processor to see a stream, and a loop that also decodes would wait for one cache line after another.
     */
    private boolean prefetch(int column, int wantedRows) {
        int heads = 0;
        int sum = 0;
        for (Page page : pages) {
            heads |= page.bytes[page.starts[column]];
        }
        for (Page page : wantedRows * SPARSE_ROWS < rows ? List.<Page>of() : pages) {
            byte[] content = page.bytes;
            for (int at = page.starts[column], end = page.starts[column + 1]; at < end; at += CACHE_LINE_BYTES) {
                sum += content[at];
            }
        }
        touched = sum;
        return (heads & Pages.HAS_NULLS) != 0;
    }

    private Vector all(int column) {
        if (pages.getFirst().form(column) != Pages.LONGS) {
            List<Piece> pieces = new ArrayList<>(pages.size());
            pages.forEach(page -> pieces.add(new Piece(page.reader(column).readVector(page.rows), page.rows)));
            return Concatenation.of(pieces);
        }
        long[] values = new long[rows];
        boolean[] nulls = prefetch(column, rows) ? new boolean[rows] : null;
        for (Page page : pages) {
            boolean[] missing = page.reader(column).readLongs(values, page.firstRow, page.rows);
            if (missing != null && nulls != null) {
                System.arraycopy(missing, 0, nulls, page.firstRow, page.rows);
            }
        }
        return new Longs(values, nulls);
    }

    private Vector at(int column, int[] ascending, int count) {
        boolean isText = pages.getFirst().form(column) == Pages.BYTES;
        boolean anyNull = prefetch(column, count);
        if (isText && anyNull) {
            return Vectors.gather(all(column), ascending, count);
        }
        long[] values = new long[isText ? 0 : count];
        boolean[] nulls = anyNull ? new boolean[count] : null;
        List<Piece> texts = new ArrayList<>();
        int from = 0;
        for (Page page : pages) {
            int found = Arrays.binarySearch(ascending, from, count, page.firstRow + page.rows);
            PageInput.Chosen chosen = new PageInput.Chosen(ascending, from, found < 0 ? ~found : found, page.firstRow);
            if (chosen.to() > from && isText) {
                texts.add(new Piece(page.reader(column).readChosenStrings(page.rows, chosen), chosen.to() - from));
            } else if (chosen.to() > from) {
                page.reader(column).readChosenLongs(page.rows, chosen, values, nulls);
            }
            from = chosen.to();
        }
        return isText ? Concatenation.of(texts) : new Longs(values, Vectors.nullsIfAny(nulls));
    }
}
