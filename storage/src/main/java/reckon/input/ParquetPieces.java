package reckon.input;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import reckon.columns.Queries;
import reckon.parquet.ByteRange;
import reckon.parquet.ColumnReader;
import reckon.parquet.Footer;
import reckon.parquet.Footer.RowGroup;
import reckon.parquet.ParquetColumn;
import reckon.parquet.Workspace;
import reckon.plan.Split;
import reckon.plan.Type;
import reckon.sql.Sql;

/** The row groups of a pinned Parquet file, and the choice between our own reader and DuckDB's. */
final class ParquetPieces implements Pieces {
    private final Pin pin;
    private final OpenFile file;
    private final Footer footer;
    private final ByteRange footerRange;

    ParquetPieces(Pin pin, OpenFile file) {
        this.pin = pin;
        this.file = file;
        byte[] bytes = Footer.bytesOf(file);
        if (!file.isVersioned()) {
            Fingerprint.ofParquet(file, bytes).check(pin);
        }
        footer = Footer.parse(bytes, Integer.MAX_VALUE);
        footerRange = new ByteRange(file.size() - bytes.length, file.size());
    }

    @Override
    public FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries) {
        int first = Math.min(split.firstPiece(), footer.groupCount());
        int end = Math.min(split.endPiece(), footer.groupCount());
        List<RowGroup> groups = footer.groups().subList(first, end);
        List<ParquetColumn> columns = wanted.stream()
                .map(column -> footer.columns().get(column.position()))
                .toList();
        if (isOurs(groups, wanted)) {
            return new ParquetRows(file, groups, columns, test, workspace);
        }
        return new QueryRows(() -> queries.query(
                "SELECT " + Sql.commas(wanted, this::cast) + " FROM " + table(first, end, columns),
                wanted.stream().map(StoredColumn::type).toList()));
    }

    private String cast(StoredColumn column) {
        String value = "#" + (column.position() + 1);
        ParquetColumn.Flat flat = footer.columns().get(column.position()).flat();
        if (flat != null && flat.stored() == ParquetColumn.Stored.NANOSECONDS) {
            String loss = "in column " + column.name() + ", an instant has nanoseconds, which TIMESTAMPTZ cannot hold";
            value = "CASE WHEN epoch_ns(%s) %% 1000 <> 0 THEN error(%s) ELSE %1$s END"
                    .formatted(value, Sql.literal(loss));
        }
        return "CAST(" + value + " AS " + column.type().sql() + ")";
    }

    private boolean isOurs(List<RowGroup> groups, List<StoredColumn> wanted) {
        for (StoredColumn column : wanted) {
            ParquetColumn stored = footer.columns().get(column.position());
            ParquetColumn.Flat flat = stored.flat();
            for (RowGroup group : groups) {
                if (flat == null || !flat.type().equals(column.type()) || !ColumnReader.canRead(group, stored)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public String convert(String column, String name, Type type) {
        return "TRY_CAST(" + column + " AS " + type.sql() + ")";
    }

    @Override
    public String firstRows(int piece, int rows, Path spare) {
        int end = piece;
        while (end < footer.groupCount() && rowsBefore(end) - rowsBefore(piece) < rows) {
            end++;
        }
        return table(piece, end, footer.columns());
    }

    /** It has the file's columns in their order, but only these may be read. */
    private String table(int first, int end, List<ParquetColumn> columns) {
        List<ByteRange> ranges = new ArrayList<>(List.of(footerRange));
        footer.groups().subList(first, end).forEach(group -> ranges.addAll(ParquetRows.rangesOf(group, columns)));
        String reader = "read_parquet("
                + Sql.literal(Glob.escape(file.localPath(ranges).toString()))
                + Layout.arguments(pin.layout().options()) + ")";
        long rows = rowsBefore(end) - rowsBefore(first);
        if (rows == footer.rows()) {
            return reader;
        }
        // A stored column of that name hides DuckDB's row numbers, by which it skips row groups.
        return pin.layout().positionOf("file_row_number") >= 0
                ? "(FROM " + reader + " LIMIT " + rows + " OFFSET " + rowsBefore(first) + ")"
                : "(FROM " + reader + " WHERE file_row_number >= " + rowsBefore(first) + " AND file_row_number < "
                        + rowsBefore(end) + ")";
    }

    private long rowsBefore(int piece) {
        return footer.groups().subList(0, piece).stream()
                .mapToLong(RowGroup::rows)
                .sum();
    }
}
