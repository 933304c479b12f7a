package reckon.parquet;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.parquet.ParquetColumn.Flat;
import reckon.parquet.ParquetColumn.Stored;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** Reads one flat column of one row group, forwards, at the rows that are asked for. */
public final class ColumnReader {
    /** Each word costs a filter as much as a row does, and each row's code must still be looked up. */
    private static final int LEAST_ROWS_A_WORD = 2;

    private final String name;
    private final Flat column;
    private final Leaf leaf;
    private final LegacyCalendar calendar;
    private final long groupRows;
    private final Workspace workspace;
    private final PageReader pages;
    private final Values values;
    /** Those that may be asked for again. */
    private final List<DataPage> loaded = new ArrayList<>();

    private final IdentityHashMap<RowFilter, Optional<PassingCodes>> passing = new IdentityHashMap<>(2);

    private byte @Nullable [] dictionaryBuffer;
    private int dictionarySize;
    /** Where the pages end whose headers were read. */
    private long passedRows;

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
     * @param scratch lends the arrays of numbers and codes
     */
    public Vector read(long firstRow, long endRow, int[] rows, int count, Scratch scratch) {
        return naming(() -> {
            Vector vector = rebased(gather(firstRow, rows, count, scratch), count);
            releaseBefore(endRow);
            return vector;
        });
    }

    /**
     * Writes those of the rows that pass a test of this column to {@code selected}, and returns their count. It is -1
     * unless they are all codes into a small dictionary. Either way, any of the rows may then be tested again, or read.
     */
    public int select(long firstRow, long endRow, int[] rows, int count, RowFilter filter, int[] selected) {
        return naming(() -> {
            releaseBefore(firstRow);
            int passed = 0;
            for (int done = 0; done < count; ) {
                DataPage page = pageOf(firstRow + rows[done]);
                Runs codes = page.codes();
                if (codes == null
                        || page.presence() != null
                        || dictionaryBuffer == null
                        || codes.bits() > PassingCodes.MOST_BITS
                        || (long) LEAST_ROWS_A_WORD * dictionarySize > count * groupRows / (endRow - firstRow)) {
                    return -1;
                }
                Optional<PassingCodes> test = passing.computeIfAbsent(filter, this::askAboutWords);
                if (test.isEmpty()) {
                    return -1;
                }
                Picks picks = page.picks(firstRow, rows, done, count);
                passed = test.get().select(codes, picks, selected, passed);
                done = picks.to();
            }
            return passed;
        });
    }

    private Optional<PassingCodes> askAboutWords(RowFilter filter) {
        Vector words;
        try {
            words = rebased(values.words(), dictionarySize);
        } catch (ReckonException | ArithmeticException misfit) {
            // It matters only if a row that is read has that word.
            return Optional.empty();
        }
        return Optional.of(new PassingCodes(words, dictionarySize, filter));
    }

    /** At the row group's end. A page that was read only in part may still prove damaged. */
    public void finish() {
        var _ = naming(() -> {
            releaseBefore(groupRows);
            return this;
        });
    }

    /** Gives back its buffers. Nothing is read afterwards. */
    public void release() {
        loaded.removeIf(page -> page.plain() instanceof ZstdPage);
        releaseBefore(groupRows);
    }

    private void releaseBefore(long row) {
        while (!loaded.isEmpty() && loaded.getFirst().endRow() <= row) {
            DataPage page = loaded.removeFirst();
            if (page.plain() instanceof ZstdPage moving) {
                moving.finish();
            }
            workspace.giveBack(page.buffer());
        }
        if (row == groupRows && dictionaryBuffer != null) {
            workspace.giveBack(dictionaryBuffer);
            dictionaryBuffer = null;
        }
    }

    private <T> T naming(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (MalformedParquetException | IndexOutOfBoundsException | ArithmeticException e) {
            throw new MalformedParquetException("in column " + name + ", " + e.getMessage(), e);
        } catch (ReckonException e) {
            throw new ReckonException(e.kind(), "in column " + name + ", " + e.getMessage(), e);
        }
    }

    private Vector rebased(Vector vector, int count) {
        if (vector instanceof Vector.Longs longs) {
            calendar.rebase(leaf, longs.values(), count);
        }
        return vector;
    }

    private Vector gather(long firstRow, int[] rows, int count, Scratch scratch) {
        values.start(count, scratch);
        boolean[] nulls = null;
        int present = 0;
        for (int done = 0; done < count; ) {
            releaseBefore(firstRow + rows[done]);
            DataPage page = pageOf(firstRow + rows[done]);
            Picks picks = page.picks(firstRow, rows, done, count);
            done = picks.to();
            Presence presence = page.presence();
            if (presence != null) {
                nulls = nulls == null ? new boolean[count] : nulls;
                picks = presence.valuesOf(picks, nulls, workspace.indexes(count));
            }
            Runs codes = page.codes();
            if (codes != null) {
                values.addCoded(codes, picks);
            } else {
                values.addPlain(page, picks);
            }
            present += picks.count();
        }
        return values.finish(count, present == count ? null : nulls);
    }

    private DataPage pageOf(long row) {
        for (DataPage page : loaded) {
            if (row < page.endRow()) {
                return page;
            }
        }
        while (true) {
            PageHeader header = pages.nextHeader();
            if (header.type == PageHeader.DICTIONARY) {
                loadDictionary(header);
            } else if (header.type == PageHeader.DATA || header.type == PageHeader.DATA_V2) {
                long startRow = passedRows;
                passedRows += header.values;
                if (passedRows > groupRows) {
                    throw new MalformedParquetException("the pages have more rows than their row group");
                }
                if (passedRows > row) {
                    ByteCursor body = column.stored() == Stored.BYTES
                            ? pages.texts(header)
                            : pages.body(header, column.width() > 0);
                    loaded.add(DataPage.of(column, startRow, header, body));
                    return loaded.getLast();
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
}
