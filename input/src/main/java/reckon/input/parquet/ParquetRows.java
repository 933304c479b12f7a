package reckon.input.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.input.format.FileRows;
import reckon.input.format.PieceTest;
import reckon.input.store.OpenFile;
import reckon.parquet.ByteRange;
import reckon.parquet.ColumnReader;
import reckon.parquet.Footer.RowGroup;
import reckon.parquet.ParquetColumn;
import reckon.parquet.Workspace;
import reckon.plan.Lists;

/** Rows that our own Parquet reader decodes, while the store fetches the next row group. */
public final class ParquetRows implements FileRows {
    /** Narrower rows fill whole windows, which is faster. */
    private static final long WIDE_ROW_BYTES = 128;
    /** A batch is copied a few times on its way out of a task, and the smallest heap has under 100 MB. */
    private static final long WIDE_WINDOW_BYTES = 1 << 20;

    private final OpenFile file;
    private final List<RowGroup> groups = new ArrayList<>();
    private final List<Long> groupStarts = new ArrayList<>();
    private final List<ParquetColumn> columns;
    private final Workspace workspace;
    private final List<ColumnReader> readers = new ArrayList<>();
    private long skippedRows;
    private int nextGroup;
    private long groupRows;
    private long maxWindowRows;
    private long firstRow;
    private long endRow;

    public ParquetRows(
            OpenFile file, List<RowGroup> groups, List<ParquetColumn> columns, PieceTest test, Workspace workspace) {
        this(file, groups, columns, test, workspace, UnaryOperator.identity());
    }

    /** @param likely the part of a column's chunk that is worth fetching ahead */
    ParquetRows(
            OpenFile file,
            List<RowGroup> groups,
            List<ParquetColumn> columns,
            PieceTest test,
            Workspace workspace,
            UnaryOperator<ByteRange> likely) {
        this.file = file;
        long start = 0;
        for (RowGroup group : groups) {
            if (test.mayPass(column -> group.bounds(columns.get(column)))) {
                this.groups.add(group);
                groupStarts.add(start);
            } else {
                skippedRows += group.rows();
            }
            start += group.rows();
        }
        this.columns = columns;
        this.workspace = workspace;
        file.foresee(this.groups.stream()
                .map(group -> Lists.map(rangesOf(group, columns), likely))
                .toList());
        expect(0);
    }

    public static List<ByteRange> rangesOf(RowGroup group, List<ParquetColumn> columns) {
        List<ByteRange> ranges = new ArrayList<>();
        for (ParquetColumn column : columns) {
            ranges.addAll(group.ranges(column));
        }
        return ranges;
    }

    @Override
    public int advance(int maxRows) {
        while (endRow == groupRows) {
            readers.forEach(ColumnReader::finish);
            if (nextGroup == groups.size()) {
                return 0;
            }
            start(groups.get(nextGroup++));
            expect(nextGroup);
        }
        firstRow = endRow;
        endRow = Math.min(groupRows, firstRow + Math.min(maxRows, maxWindowRows));
        return (int) (endRow - firstRow);
    }

    /** Of the current window's first row, among those of all row groups that it was given. */
    public long position() {
        return groupStarts.get(nextGroup - 1) + firstRow;
    }

    @Override
    public long skippedRows() {
        return skippedRows;
    }

    private void start(RowGroup group) {
        close();
        for (ParquetColumn column : columns) {
            readers.add(new ColumnReader(file, group, column, workspace));
        }
        groupRows = group.rows();
        long rowBytes = columns.stream().mapToLong(group::uncompressedBytes).sum() / Math.max(1, groupRows);
        maxWindowRows = rowBytes < WIDE_ROW_BYTES ? groupRows : Math.max(1, WIDE_WINDOW_BYTES / rowBytes);
        endRow = 0;
    }

    private void expect(int group) {
        file.expect(group < groups.size() ? rangesOf(groups.get(group), columns) : List.of());
    }

    @Override
    public int select(int column, int[] rows, int count, RowFilter filter, int[] selected) {
        return readers.get(column).select(firstRow, endRow, rows, count, filter, selected);
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        return view(column, rows, count, Scratch.NONE);
    }

    @Override
    public Vector view(int column, int[] rows, int count, Scratch scratch) {
        return readers.get(column).read(firstRow, endRow, rows, count, scratch);
    }

    @Override
    public void close() {
        readers.forEach(ColumnReader::release);
        readers.clear();
    }
}
