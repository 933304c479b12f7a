package reckon.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.PageInput.Chosen;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;
import reckon.plan.Lists;

/** Some {@link Pages} as one batch, whose numbers and strings are decoded only for the rows that are read. */
final class PageRun {
    /** No more pages join a run that has this much, so that long values make short batches. */
    private static final int ENOUGH_BYTES = 1 << 19;

    /** A dictionary that takes more for each row has many words, which may be too many to merge. */
    private static final int MOST_CODED_BYTES = 2;

    private static final int LONG_PAGE_ROWS = 256;
    private static final int CACHE_LINE_BYTES = 64;

    /** In shorter pages, a column ends before the processor has begun to load ahead. */
    private static final int STREAMED_PAGE_ROWS = 512;

    /** A reader that wants fewer than one in so many rows needs few of a column's cache lines. */
    private static final long SPARSE_ROWS = 32;

    /** @param starts where each column begins, and then where the last one ends */
    private record Page(byte[] bytes, int firstRow, int rows, int[] starts) {
        PageReader reader(int column) {
            return new PageReader(bytes, starts[column]);
        }

        int form(int column) {
            return bytes[starts[column]] & ~Pages.FLAGS;
        }

        /** Loads the cache lines with the column's values, which for a {@link Field} are those of its plane. */
        int touch(int column) {
            if ((bytes[starts[column]] & Pages.IN_PLANE) == 0) {
                return touch(starts[column], starts[column + 1]);
            }
            int plane = new PageReader(bytes, starts[column] + 1).readCount();
            int start = Field.startIn(bytes, rows, plane);
            return touch(start, start + rows * Field.widthIn(bytes, plane));
        }

        private int touch(int from, int to) {
            int sum = 0;
            for (int at = from; at < to; at += CACHE_LINE_BYTES) {
                sum += bytes[at];
            }
            return sum;
        }
    }

    /** @param words null unless every page has a dictionary */
    record Encoded(
            PageRun run,
            int column,
            long madeBytes,
            @Nullable Words words) implements Deferred.Source {
        @Override
        public int rows() {
            return run.rows;
        }

        boolean hasScatteredNumbers() {
            return run.pages.size() > 1
                    && run.rows < (long) STREAMED_PAGE_ROWS * run.pages.size()
                    && run.pages.getFirst().form(column) != Pages.BYTES;
        }

        @Override
        public boolean isPlainText() {
            return run.pages.getFirst().form(column) == Pages.BYTES;
        }

        @Override
        public void refer(int @Nullable [] ascending, int count, TextRefs target) {
            if (isPlainText() && run.hasTextsAsTheyAre(column)) {
                run.refer(column, ascending, count, target);
            } else {
                Deferred.Source.super.refer(ascending, count, target);
            }
        }

        @Override
        public Vector at(int @Nullable [] ascending, int count, Scratch scratch) {
            if (words != null) {
                return run.codes(column, words, ascending, count, scratch);
            }
            return run.pages.getFirst().form(column) == Pages.LONGS
                    ? run.numbers(column, ascending, count, scratch)
                    : run.strings(column, ascending, count);
        }
    }

    /**
     * The dictionaries of all pages as one.
     *
     * @param codes for each page, those that its own stand for
     */
    record Words(Bytes all, int size, int[][] codes) {}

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
        if (run.rows == 0) {
            return null;
        }
        Deferred.Source[] sources = new Deferred.Source[columns.length];
        for (int i = 0; i < sources.length; i++) {
            sources[i] = run.source(columns[i]);
        }
        return Deferred.of(run.rows, sources);
    }

    private void add(byte[] page) {
        PageReader reader = new PageReader(page, 0);
        int count = reader.readRows();
        if (count > 0) {
            int[] starts = reader.findColumns();
            pages.add(new Page(page, rows, count, starts));
            rows += count;
            int headerBytes = 64;
            bytes += page.length + headerBytes + (long) Integer.BYTES * starts.length;
        }
    }

    long sizeInBytes() {
        return bytes;
    }

    private Deferred.Source source(int column) {
        int forms = 0;
        long storedBytes = 0;
        for (Page page : pages) {
            forms |= 1 << page.form(column);
            storedBytes += page.starts[column + 1] - page.starts[column];
        }
        return switch (forms) {
            case 1 << Pages.LONGS -> new Encoded(this, column, (long) Long.BYTES * rows, null);
            case 1 << Pages.BYTES ->
                new Encoded(
                        this,
                        column,
                        (long) Integer.BYTES * rows + (hasTextsAsTheyAre(column) ? 1 : 2) * storedBytes,
                        null);
            case 1 << Pages.DICTIONARY -> coded(column, storedBytes);
            default -> new Deferred.Whole(all(column), rows);
        };
    }

    /** Words are merged at once, since doing it again for each reader would cost too much. */
    private Deferred.Source coded(int column, long storedBytes) {
        if (storedBytes > (long) MOST_CODED_BYTES * rows) {
            return new Deferred.Whole(all(column), rows);
        }
        WordTable table = new WordTable();
        int[][] codes = new int[pages.size()][];
        for (int i = 0; i < codes.length; i++) {
            codes[i] = pages.get(i).reader(column).readWords(pages.get(i).rows, table);
            bytes += (long) Integer.BYTES * codes[i].length;
        }
        long wordBytes = Vectors.sizeInBytes(table.words(), table.size());
        bytes += wordBytes;
        return new Encoded(
                this, column, (long) Integer.BYTES * rows + wordBytes, new Words(table.words(), table.size(), codes));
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
            sum += page.touch(column);
        }
        touched = sum;
        return (heads & Pages.HAS_NULLS) != 0;
    }

    private Vector all(int column) {
        List<Piece> pieces = new ArrayList<>(pages.size());
        for (Page page : pages) {
            pieces.add(new Piece(page.reader(column).readVector(page.rows), page.rows));
        }
        return Concatenation.of(pieces);
    }

    /** @param from how many of the positions the earlier pages have */
    private static Chosen chosenIn(Page page, int @Nullable [] ascending, int from, int count) {
        int end = page.firstRow + page.rows;
        int found = ascending == null ? end : Arrays.binarySearch(ascending, from, count, end);
        return new Chosen(ascending, from, found < 0 ? ~found : found, page.firstRow);
    }

    /** Unpacking all rows of long pages takes vector instructions, and so less time than unpacking half of them one by one. */
    private boolean areMost(int count) {
        return count > rows / 2 && rows >= LONG_PAGE_ROWS * pages.size();
    }

    private Longs numbers(int column, int @Nullable [] ascending, int count, Scratch scratch) {
        long[] values = scratch.longs(count);
        if (ascending != null && areMost(count)) {
            try (Scratch brief = Scratch.open()) {
                Longs all = numbers(column, null, rows, brief);
                return new Longs(
                        Vectors.gather(all.values(), ascending, count, values),
                        Vectors.gather(all.nulls(), ascending, count));
            }
        }
        boolean[] nulls = prefetch(column, count) ? new boolean[count] : null;
        int from = 0;
        for (Page page : pages) {
            Chosen chosen = chosenIn(page, ascending, from, count);
            if (chosen.to() > from) {
                page.reader(column).readChosenLongs(page.rows, chosen, values, nulls);
            }
            from = chosen.to();
        }
        return new Longs(values, Vectors.nullsIfAny(nulls));
    }

    private Dictionary codes(int column, Words words, int @Nullable [] ascending, int count, Scratch scratch) {
        int[] codes = scratch.ints(count);
        try (Scratch brief = Scratch.open()) {
            if (ascending != null && areMost(count)) {
                Dictionary all = codes(column, words, null, rows, brief);
                Vectors.gather(all.codes(), ascending, count, codes);
                return new Dictionary(codes, words.all(), words.size(), Vectors.gather(all.nulls(), ascending, count));
            }
            boolean[] nulls = prefetch(column, count) ? new boolean[count] : null;
            long[] own = brief.longs(count);
            for (int i = 0, from = 0; i < pages.size(); i++) {
                Page page = pages.get(i);
                Chosen chosen = chosenIn(page, ascending, from, count);
                if (chosen.to() > from) {
                    page.reader(column).readChosenCodes(page.rows, chosen, own, nulls);
                    recode(own, words.codes()[i], from, chosen.to(), codes);
                }
                from = chosen.to();
            }
            return new Dictionary(codes, words.all(), words.size(), Vectors.nullsIfAny(nulls));
        }
    }

    private static void recode(long[] own, int[] merged, int from, int to, int[] codes) {
        for (int i = from; i < to; i++) {
            codes[i] = merged[(int) own[i]];
        }
    }

    /** For a column of plain texts: whether no page has packed two of their bytes into one. */
    private boolean hasTextsAsTheyAre(int column) {
        for (Page page : pages) {
            if (page.reader(column).hasPackedLetters(page.rows)) {
                return false;
            }
        }
        return true;
    }

    private void refer(int column, int @Nullable [] ascending, int count, TextRefs target) {
        int from = 0;
        for (Page page : pages) {
            Chosen chosen = chosenIn(page, ascending, from, count);
            if (chosen.to() > from) {
                target.add(page.reader(column).stringsInPlace(page.rows), ascending, from, chosen.to(), page.firstRow);
            }
            from = chosen.to();
        }
    }

    private Vector strings(int column, int @Nullable [] ascending, int count) {
        if (ascending != null && hasTextsAsTheyAre(column)) {
            var texts = new TextRefs(count);
            refer(column, ascending, count, texts);
            return texts.gather(null, 0, count);
        }
        if (pages.size() > 1 && hasTextsAsTheyAre(column)) {
            return Concatenation.of(
                    Lists.map(pages, page -> new Piece(page.reader(column).stringsInPlace(page.rows), page.rows)));
        }
        if (ascending == null) {
            return all(column);
        }
        if (prefetch(column, count) || count == 0) {
            return Vectors.gather(all(column), ascending, count);
        }
        List<Piece> texts = new ArrayList<>();
        int from = 0;
        for (Page page : pages) {
            Chosen chosen = chosenIn(page, ascending, from, count);
            if (chosen.to() > from) {
                texts.add(new Piece(page.reader(column).readChosenStrings(page.rows, chosen), chosen.to() - from));
            }
            from = chosen.to();
        }
        return Concatenation.of(texts);
    }
}
