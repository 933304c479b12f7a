package reckon.parquet;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.parquet.ParquetColumn.Flat;
import reckon.parquet.ParquetColumn.Stored;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** Reads one flat column of one row group, forwards, at the rows that are asked for. */
public final class ColumnReader {
    private final String name;
    private final Flat column;
    private final Leaf leaf;
    private final LegacyCalendar calendar;
    private final long groupRows;
    private final Workspace workspace;
    private final PageReader pages;
    private final Values values;

    private byte @Nullable [] dictionaryBuffer;
    private int dictionarySize;
    private @Nullable PassingCodes passing;
    private byte @Nullable [] pageBuffer;
    private long pageStartRow;
    private long pageEndRow;
    /** Null if every row of the page has a value. */
    private @Nullable Presence presence;
    /** Null if the page's values are PLAIN. */
    private @Nullable Runs codes;

    /** The column must be one that it {@link #canRead}. */
    public ColumnReader(RandomAccess file, Footer.RowGroup group, ParquetColumn source, Workspace workspace) {
        name = source.name();
        column = Objects.requireNonNull(source.flat());
        leaf = source.leaves().getFirst();
        calendar = group.calendar();
        groupRows = group.rows();
        this.workspace = workspace;
        pages = new PageReader(file, group.chunks().get(source.firstLeaf()), workspace);
        values = column.stored() == Stored.BYTES
                ? new ByteValues(column.type().kind() == Type.Kind.VARCHAR, workspace)
                : new FixedValues(column, workspace);
    }

    public static boolean canRead(Footer.RowGroup group, ParquetColumn source) {
        return source.flat() != null
                && Codecs.supports(group.chunks().get(source.firstLeaf()).codec());
    }

    /**
     * The values at {@code firstRow + rows[i]}, which ascend.
     *
     * @param endRow lies beyond them, and no later call asks for a row before it
     */
    public Vector read(long firstRow, long endRow, int[] rows, int count) {
        return upTo(endRow, () -> rebased(gather(firstRow, rows, count)));
    }

    /**
     * In place of {@link #read}: writes which of these rows pass a test of this column, counted from the first, and
     * returns their count. It is -1 unless they are all codes into a small dictionary, and the reader is then spent.
     */
    public int select(long firstRow, long endRow, RowFilter filter, int[] selected) {
        return upTo(endRow, () -> {
            int count = 0;
            for (long row = firstRow; row < endRow; row = pageEndRow) {
                seek(row);
                if (codes == null
                        || presence != null
                        || dictionaryBuffer == null
                        || codes.bits() > PassingCodes.MOST_BITS) {
                    return -1;
                }
                if (passing == null) {
                    passing = new PassingCodes(rebased(values.words()), dictionarySize, filter);
                }
                int from = (int) (row - pageStartRow);
                int to = (int) (Math.min(endRow, pageEndRow) - pageStartRow);
                count = codes.select(from, to, (int) (pageStartRow - firstRow), passing, selected, count);
            }
            return count;
        });
    }

    private <T> T upTo(long endRow, Supplier<T> reading) {
        try {
            T result = reading.get();
            if (pageEndRow <= endRow) {
                releasePage();
            }
            if (endRow == groupRows && dictionaryBuffer != null) {
                workspace.giveBack(dictionaryBuffer);
                dictionaryBuffer = null;
            }
            return result;
        } catch (MalformedParquetException | IndexOutOfBoundsException | ArithmeticException e) {
            throw new MalformedParquetException("in column " + name + ", " + e.getMessage(), e);
        } catch (ReckonException e) {
            throw new ReckonException(e.kind(), "in column " + name + ", " + e.getMessage(), e);
        }
    }

    private Vector rebased(Vector vector) {
        if (vector instanceof Vector.Longs longs) {
            calendar.rebase(leaf, longs.values());
        }
        return vector;
    }

    private Vector gather(long firstRow, int[] rows, int count) {
        values.start(count);
        boolean[] nulls = null;
        int present = 0;
        for (int done = 0; done < count; ) {
            seek(firstRow + rows[done]);
            int found =
                    Arrays.binarySearch(rows, done, count, (int) Math.min(Integer.MAX_VALUE, pageEndRow - firstRow));
            int inPage = (found < 0 ? ~found : found) - done;
            int[] indexes = rows;
            if (done > 0 || firstRow != pageStartRow || presence != null) {
                indexes = workspace.indexes(count);
                shift(rows, done, inPage, (int) (firstRow - pageStartRow), indexes);
            }
            int withValue = inPage;
            if (presence != null) {
                nulls = nulls == null ? new boolean[count] : nulls;
                withValue = presence.toValueIndexes(indexes, inPage, nulls, done);
            }
            if (codes != null) {
                values.addCoded(codes, indexes, withValue);
            } else {
                values.addPlain(indexes, withValue);
            }
            present += withValue;
            done += inPage;
        }
        return values.finish(count, present == count ? null : nulls);
    }

    private static void shift(int[] rows, int from, int count, int distance, int[] target) {
        for (int i = 0; i < count; i++) {
            target[i] = rows[from + i] + distance;
        }
    }

    private void seek(long row) {
        while (pageEndRow <= row) {
            releasePage();
            PageHeader header = pages.nextHeader();
            if (header.type == PageHeader.DICTIONARY) {
                loadDictionary(header);
            } else if (header.type == PageHeader.DATA || header.type == PageHeader.DATA_V2) {
                pageStartRow = pageEndRow;
                pageEndRow += header.values;
                if (pageEndRow > groupRows) {
                    throw new MalformedParquetException("the pages have more rows than their row group");
                }
                if (pageEndRow > row) {
                    loadPage(header);
                }
            }
        }
    }

    private void loadDictionary(PageHeader header) {
        if (dictionaryBuffer != null || column.stored() == Stored.BIT) {
            throw new MalformedParquetException("a dictionary page is out of place");
        }
        ByteCursor page = pages.body(header, column.width() > 0);
        dictionaryBuffer = page.bytes;
        dictionarySize = header.values;
        values.setDictionary(page, header.values);
    }

    private void loadPage(PageHeader header) {
        ByteCursor page = pages.body(header, column.width() > 0);
        pageBuffer = page.bytes;
        presence = readLevels(header, page);
        int count = presence == null ? header.values : presence.valuesBefore(header.values);
        codes = null;
        if (count == 0) {
            codes = new Runs(page, 0);
        } else if (column.stored() == Stored.BIT) {
            codes = booleans(header.encoding, page, count);
        } else if (header.encoding == PageHeader.RLE_DICTIONARY || header.encoding == PageHeader.PLAIN_DICTIONARY) {
            codes = new Runs(page, page.unsignedByte());
        } else if (header.encoding == PageHeader.PLAIN) {
            values.setPlain(page, count);
        } else {
            values.setPlain(RareEncodings.toPlain(header.encoding, page, count, column.width()), count);
        }
    }

    private @Nullable Presence readLevels(PageHeader header, ByteCursor page) {
        if (!column.optional()) {
            page.take(header.definitionBytes);
            return null;
        }
        if (header.levelEncoding != PageHeader.RLE) {
            throw new MalformedParquetException("NULLs have the unsupported encoding " + header.levelEncoding);
        }
        int bytes = header.type == PageHeader.DATA ? page.littleEndianInt() : header.definitionBytes;
        Runs levels = new Runs(page.slice(bytes), 1);
        return levels.startsWithOnes(header.values) ? null : new Presence(levels.toBitmap(header.values));
    }

    private static Runs booleans(int encoding, ByteCursor page, int count) {
        return switch (encoding) {
            case PageHeader.PLAIN -> Runs.ofBits(page, count);
            case PageHeader.RLE -> new Runs(page.slice(page.littleEndianInt()), 1);
            default -> throw new MalformedParquetException("booleans have the unsupported encoding " + encoding);
        };
    }

    private void releasePage() {
        if (pageBuffer != null) {
            workspace.giveBack(pageBuffer);
            pageBuffer = null;
        }
    }
}
