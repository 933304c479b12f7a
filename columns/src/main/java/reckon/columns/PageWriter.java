package reckon.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Lists;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Structs;
import reckon.columns.Vector.Wides;

/** Writes several {@link Pages} at once, a column at a time, so that only one column need be in page order. */
final class PageWriter {
    private static final int USUAL_SHRINKING = 3;

    /** A smaller page gains more from ranges and words of its own than from {@link Planes}. */
    private static final int LEAST_ROWS_IN_PLANES = 16;

    /** Every page repeats all words of a dictionary whose codes are in a plane. They may take this, and half a byte a row. */
    private static final int FREE_WORD_BYTES = 128;

    /** After so many pages in a row whose strings do not repeat, only one in so many is searched for repeats. */
    private static final int SEARCHED_PAGES = 16;

    private static final int TRIED_ROWS = 512;

    /**
     * A column whose texts go into each page as it is made, behind the rest of their column.
     *
     * @param bytes by page
     */
    private record Referred(TextRefs texts, int @Nullable [] order, long[] bytes) {}

    private final int[] bounds;
    private final PageOutput output;
    private final Scratch scratch;
    private final Planes planes;
    private final ByteOutput head = new ByteOutput();

    /** For each column, where its part of each page begins in the output, and then where the last ends. */
    private final List<int[]> columns = new ArrayList<>();

    /** By column, up to the last that is. */
    private Referred[] referred = {};

    private int pagesOfManyWords;
    private long[] numbers = {};
    private int[] usedCodes = {};

    /** For each word of a dictionary, one more than its code in this page. All zero between uses. */
    private int[] pageCodes = {};

    /**
     * Page {@code i} gets the rows from {@code bounds[i]} to {@code bounds[i + 1]}.
     *
     * @param madeBytes about the size of all vectors
     */
    PageWriter(int[] bounds, long madeBytes, Scratch scratch) {
        this.bounds = bounds;
        this.scratch = scratch;
        planes = new Planes(bounds[bounds.length - 1], scratch);
        output = new PageOutput(scratch.bytes(Vectors.arrayLength(madeBytes / USUAL_SHRINKING)));
    }

    /** @param vector in the order of the pages */
    void addColumn(Vector vector) {
        pagesOfManyWords = 0;
        forEachPage(page -> writeVector(vector, bounds[page], rows(page)));
    }

    /**
     * Takes texts that are copied only once, into their pages, unless a trial finds repeats or few letters in them.
     *
     * @param order the rows in the order of the pages, or null if they are in it
     */
    boolean addTexts(TextRefs texts, int @Nullable [] order) {
        if (shrink(texts, order, (bounds.length - 1) / 2)) {
            return false;
        }
        long[] bytes = new long[bounds.length - 1];
        referred = Arrays.copyOf(referred, columns.size() + 1);
        referred[columns.size()] = new Referred(texts, order, bytes);
        forEachPage(page -> {
            int count = rows(page);
            makeRoom(count);
            writeHead(Pages.BYTES, texts.nulls(order, bounds[page], count), 0, count);
            for (int i = 0; i < count; i++) {
                numbers[i] = texts.length(TextRefs.rowAt(order, bounds[page] + i));
                bytes[page] += numbers[i];
            }
            output.writeNumbers(numbers, 0, count);
            output.unsigned(0);
        });
        return true;
    }

    private boolean shrink(TextRefs texts, int @Nullable [] order, int page) {
        int count = Math.min(rows(page), TRIED_ROWS);
        Bytes tried = texts.gather(order, bounds[page], count);
        int start = output.size();
        pagesOfManyWords = 0;
        writeVector(tried, 0, count);
        return output.takeFrom(start).length < tried.offsets()[count];
    }

    /** Like {@link #addToPlane}, for pieces that suit a plane without being joined. */
    boolean addPiecesToPlane(List<Piece> pieces) {
        if (meanRows() < LEAST_ROWS_IN_PLANES
                || !pieces.stream().allMatch(piece -> piece.vector() instanceof Longs longs && longs.nulls() == null)) {
            return false;
        }
        int start = output.size();
        planes.addPlain(pieces).describe(Pages.LONGS, output);
        repeatInEveryPage(start);
        return true;
    }

    /** Takes a column whose rows {@link #reorderPlanes} will put in the order of the pages, unless it does not suit a plane. */
    boolean addToPlane(Vector vector) {
        if (meanRows() < LEAST_ROWS_IN_PLANES) {
            return false;
        }
        boolean hasLongWords = vector instanceof Dictionary coded
                && (long) coded.size() + coded.words().offsets()[coded.size()] > FREE_WORD_BYTES + meanRows() / 2;
        Field field = hasLongWords ? null : planes.add(vector);
        if (field == null) {
            return false;
        }
        int start = output.size();
        if (vector instanceof Dictionary coded) {
            field.describe(Pages.DICTIONARY, output);
            output.unsigned(coded.size());
            makeRoom(coded.size());
            writeStrings(coded.words(), 0, coded.size());
        } else {
            field.describe(Pages.LONGS, output);
        }
        repeatInEveryPage(start);
        return true;
    }

    private int meanRows() {
        return bounds[bounds.length - 1] / (bounds.length - 1);
    }

    private void repeatInEveryPage(int start) {
        byte[] description = output.takeFrom(start);
        forEachPage(_ -> output.append(description, 0, description.length));
    }

    /** After the last column. */
    void reorderPlanes(Scatter order) {
        planes.reorder(order);
    }

    private void forEachPage(IntConsumer write) {
        int[] pageStarts = new int[bounds.length];
        pageStarts[0] = output.size();
        for (int page = 0; page < bounds.length - 1; page++) {
            write.accept(page);
            pageStarts[page + 1] = output.size();
        }
        columns.add(pageStarts);
    }

    /** Without the planes. */
    long sizeInBytes() {
        return output.size();
    }

    int rows(int page) {
        return bounds[page + 1] - bounds[page];
    }

    byte[] page(int page) {
        head.clear();
        head.unsigned(Pages.VERSION);
        head.unsigned(rows(page));
        head.unsigned(columns.size());
        long size = planes.sizeInBytes(rows(page)) + Pages.SPARE_BYTES;
        for (int column = 0; column < columns.size(); column++) {
            int[] starts = columns.get(column);
            Referred texts = referredAt(column);
            long own = (texts == null ? 0 : texts.bytes()[page]) + starts[page + 1] - starts[page];
            head.unsigned(own);
            size += own;
        }
        byte[] bytes = Arrays.copyOf(head.array(), Vectors.arrayLength(head.size() + size));
        int at = head.size();
        for (int column = 0; column < columns.size(); column++) {
            int[] starts = columns.get(column);
            System.arraycopy(output.array(), starts[page], bytes, at, starts[page + 1] - starts[page]);
            at += starts[page + 1] - starts[page];
            Referred texts = referredAt(column);
            at = texts == null ? at : texts.texts().copy(texts.order(), bounds[page], rows(page), bytes, at);
        }
        planes.write(bounds[page], rows(page), bytes, at);
        return bytes;
    }

    private @Nullable Referred referredAt(int column) {
        return column < referred.length ? referred[column] : null;
    }

    private void makeRoom(int count) {
        if (numbers.length < count) {
            numbers = scratch.longs(count + count / 4);
            usedCodes = scratch.ints(numbers.length);
        }
    }

    private void writeVector(Vector vector, int from, int count) {
        makeRoom(count);
        switch (vector) {
            case Longs v -> writePresent(v.values(), writeHead(Pages.LONGS, v, from, count), from, count);
            case Wides v -> {
                boolean[] nulls = writeHead(Pages.WIDES, v, from, count);
                writePresent(v.low(), nulls, from, count);
                writePresent(v.high(), nulls, from, count);
            }
            case Bytes v -> writeBytes(v, from, count);
            case Dictionary v -> writeDictionary(v, from, count);
            case Lists v -> {
                writeHead(Pages.LISTS, v, from, count);
                writeLengths(v.offsets(), from, count);
                writeVector(v.elements(), v.offsets()[from], v.offsets()[from + count] - v.offsets()[from]);
            }
            case Structs v -> {
                writeHead(Pages.STRUCTS, v, from, count);
                output.unsigned(v.fields().size());
                v.fields().forEach(field -> writeVector(field, from, count));
            }
        }
    }

    /** Returns the vector's NULLs if any of them is in this page. */
    private boolean @Nullable [] writeHead(int form, Vector vector, int from, int count) {
        return writeHead(form, vector.nulls(), from, count);
    }

    private boolean @Nullable [] writeHead(int form, boolean @Nullable [] nulls, int from, int count) {
        for (int i = from; nulls != null && i < from + count; i++) {
            if (nulls[i]) {
                output.unsigned(form | Pages.HAS_NULLS);
                output.writeFlags(nulls, from, count);
                return nulls;
            }
        }
        output.unsigned(form);
        return null;
    }

    /** The zeros at NULLs would stretch the range of a column of timestamps from 17 bits to 31. */
    private void writePresent(long[] values, boolean @Nullable [] nulls, int from, int count) {
        if (nulls == null) {
            output.writeNumbers(values, from, count);
            return;
        }
        int present = 0;
        for (int i = from; i < from + count; i++) {
            numbers[present] = values[i];
            present += nulls[i] ? 0 : 1;
        }
        output.writeNumbers(numbers, 0, present);
    }

    private void writeLengths(int[] offsets, int from, int count) {
        for (int i = 0; i < count; i++) {
            numbers[i] = (long) offsets[from + i + 1] - offsets[from + i];
        }
        output.writeNumbers(numbers, 0, count);
    }

    private void writeBytes(Bytes vector, int from, int count) {
        WordTable table =
                pagesOfManyWords < SEARCHED_PAGES || pagesOfManyWords % SEARCHED_PAGES == 0 ? new WordTable() : null;
        if (table != null && findFewWords(vector, from, count, table)) {
            pagesOfManyWords = 0;
            writeHead(Pages.DICTIONARY, vector, from, count);
            writeCodesAndWords(count, table.words(), table.size());
        } else {
            pagesOfManyWords++;
            writeHead(Pages.BYTES, vector, from, count);
            writeStrings(vector, from, count);
        }
    }

    /** Leaves the codes in {@link #numbers}. It stops early, so that unique strings cost only a few lookups. */
    private boolean findFewWords(Bytes vector, int from, int count, WordTable table) {
        int allowance = Math.min(count / 8 + 8, 256);
        for (int i = 0; i < count; i++) {
            numbers[i] = table.codeOf(vector, from + i);
            if (table.size() > allowance + i / 4) {
                return false;
            }
        }
        return table.size() < count;
    }

    /** Writes only the words that the page uses, in time that does not depend on the size of the dictionary. */
    private void writeDictionary(Dictionary vector, int from, int count) {
        if (count == 0) {
            writeBytes(Vectors.plain(vector, 0), 0, 0);
            return;
        }
        if (pageCodes.length < vector.size()) {
            pageCodes = new int[vector.size()];
        }
        int used = vector.size() <= Long.SIZE
                ? renumberFew(vector.codes(), from, count)
                : renumber(vector.codes(), from, count);
        for (int i = 0; i < used; i++) {
            pageCodes[usedCodes[i]] = 0;
        }
        writeHead(Pages.DICTIONARY, vector, from, count);
        writeCodesAndWords(count, Vectors.gatherBytes(vector.words(), usedCodes, used, null), used);
    }

    /** One number tells which words are used, so no row needs a branch. */
    private int renumberFew(int[] codes, int from, int count) {
        long present = 0;
        for (int i = from; i < from + count; i++) {
            present |= 1L << codes[i];
        }
        int used = 0;
        for (long left = present; left != 0; left &= left - 1) {
            usedCodes[used] = Long.numberOfTrailingZeros(left);
            pageCodes[usedCodes[used]] = used++;
        }
        long[] target = numbers;
        int[] own = pageCodes;
        for (int i = 0; i < count; i++) {
            target[i] = own[codes[from + i]];
        }
        return used;
    }

    private int renumber(int[] codes, int from, int count) {
        int used = 0;
        for (int i = 0; i < count; i++) {
            int code = codes[from + i];
            if (pageCodes[code] == 0) {
                usedCodes[used++] = code;
                pageCodes[code] = used;
            }
            numbers[i] = pageCodes[code] - 1L;
        }
        return used;
    }

    private void writeCodesAndWords(int count, Bytes words, int size) {
        output.writeNumbers(numbers, 0, count);
        output.unsigned(size);
        writeStrings(words, 0, size);
    }

    private void writeStrings(Bytes strings, int from, int count) {
        int[] offsets = strings.offsets();
        writeLengths(offsets, from, count);
        output.writeText(strings.data(), offsets[from], offsets[from + count] - offsets[from]);
    }
}
