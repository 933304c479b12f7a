package reckon.input.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;
import reckon.columns.BatchStream;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.input.format.FileRows;
import reckon.input.format.Layout;
import reckon.input.format.PieceTest;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.StoredColumn;
import reckon.input.store.Fingerprint;
import reckon.input.store.Glob;
import reckon.input.store.LocalCopy;
import reckon.input.store.OpenFile;
import reckon.input.types.Conversion;
import reckon.parquet.ByteRange;
import reckon.parquet.Checksums;
import reckon.parquet.ColumnReader;
import reckon.parquet.Excerpt;
import reckon.parquet.Footer;
import reckon.parquet.Footer.RowGroup;
import reckon.parquet.JoinedFiles;
import reckon.parquet.LegacyCalendar;
import reckon.parquet.ParquetColumn;
import reckon.parquet.Workspace;
import reckon.plan.Split;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.warehouse.Tail;

/** The row groups of a pinned Parquet file, and the choice between our own reader and DuckDB's. */
public final class ParquetPieces implements Pieces {
    /** Samples serve only estimates, and are taken on the leader, whose disk no input may fill. */
    private static final long MAX_SAMPLE_COPY_BYTES = 256 << 20;

    private final Pin pin;
    private final OpenFile file;
    private final Footer footer;
    private final byte[] footerBytes;
    private final ByteRange footerRange;
    private @Nullable Roaring64NavigableMap deleted;

    ParquetPieces(Pin pin, OpenFile file) {
        this(pin, file, Footer.bytesOf(file));
    }

    /** @param bytes its footer */
    ParquetPieces(Pin pin, OpenFile file, byte[] bytes) {
        this.pin = pin;
        this.file = file;
        if (!file.isVersioned()) {
            pin.requireVersion(file, Fingerprint.ofParquet(file, bytes));
        }
        footerBytes = bytes;
        footer = Footer.parse(bytes, Integer.MAX_VALUE);
        footerRange = new ByteRange(file.size() - bytes.length, file.size());
        JoinedFiles.refuse(file, footer, footerRange.start());
    }

    /** @param positions of rows in the file, which only samples still have */
    public void leaveOut(Roaring64NavigableMap positions) {
        deleted = positions;
    }

    @Override
    public FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries) {
        int first = Math.min(split.firstPiece(), footer.groupCount());
        int end = Math.min(split.endPiece(), footer.groupCount());
        List<RowGroup> groups = footer.groups().subList(first, end);
        List<ParquetColumn> ours = new ArrayList<>();
        List<StoredColumn> theirs = new ArrayList<>();
        int[] places = new int[wanted.size()];
        for (int i = 0; i < places.length; i++) {
            ParquetColumn own = ownColumn(wanted.get(i), groups).orElse(null);
            if (own != null) {
                places[i] = ours.size();
                ours.add(own);
            } else {
                places[i] = ~theirs.size();
                theirs.add(wanted.get(i));
            }
        }
        boolean isAllOurs = theirs.isEmpty() || groups.isEmpty();
        ParquetRows own = new ParquetRows(file, groups, ours, isAllOurs ? test : _ -> true, workspace);
        FileRows rows = isAllOurs
                ? own
                : new MixedRows(
                        own,
                        () -> query(first, end, theirs, workspace, queries),
                        String.join(
                                " or ", theirs.stream().map(StoredColumn::name).toList()),
                        places);
        long start = rowsBefore(first);
        return deleted == null ? rows : new LiveRows(rows, () -> start + own.position(), deleted.getLongIterator());
    }

    /** Empty unless our own reader can give it in these row groups. */
    Optional<ParquetColumn> ownColumn(StoredColumn wanted, List<RowGroup> groups) {
        return columnOf(wanted)
                .as(wanted.type())
                .filter(own -> groups.stream().allMatch(group -> ColumnReader.canRead(group, own)));
    }

    /** As many from this one on as have so many rows. */
    List<RowGroup> groupsWith(int piece, int rows) {
        int first = Math.min(piece, footer.groupCount());
        int end = first;
        for (long left = rows; end < footer.groupCount() && left > 0; end++) {
            left -= footer.groups().get(end).rows();
        }
        return footer.groups().subList(first, end);
    }

    @Override
    public Optional<ByteRange> shareOf(Split split) {
        long start = startOf(split.firstPiece());
        long end = split.endPiece() >= footer.groupCount() ? file.size() : startOf(split.endPiece());
        return Optional.of(new ByteRange(start, Math.max(start, end)));
    }

    private long startOf(int piece) {
        if (piece == 0 || piece >= footer.groupCount()) {
            return piece == 0 ? 0 : file.size();
        }
        return Math.clamp(footer.groups().get(piece).chunks().getFirst().range().start(), 0, file.size());
    }

    public int footerChecksum() {
        return (int) Tail.checksumOf(footerBytes);
    }

    /** Of a column of whole numbers, dates or times, in the first and the last row group. That is all if it is in order. */
    @Override
    public Optional<LongSummaryStatistics> boundsOf(int position, Type type) {
        Optional<ParquetColumn> column = position < 0 || footer.groups().isEmpty()
                ? Optional.empty()
                : footer.columns().get(position).as(type);
        return column.map(own -> Stream.of(
                                footer.groups().getFirst(), footer.groups().getLast())
                        .flatMap(group -> group.bounds(own).stream())
                        .flatMapToLong(both ->
                                both instanceof Vector.Longs longs ? LongStream.of(longs.values()) : LongStream.empty())
                        .summaryStatistics())
                .filter(range -> range.getCount() > 0);
    }

    /** Whether its writer is known to give every page a checksum. */
    public boolean checksEveryPage() {
        return Checksums.coverEveryPage(footerBytes);
    }

    private ParquetColumn columnOf(StoredColumn column) {
        return footer.columns().get(column.position());
    }

    private BatchStream query(int first, int end, List<StoredColumn> wanted, Workspace workspace, Queries queries) {
        List<RowGroup> groups = footer.groups().subList(first, end);
        List<ParquetColumn> columns = wanted.stream().map(this::columnOf).toList();
        Path path = localPath(first, end, columns);
        return new CopiedRows(file.copyAt(path).orElse(null), () -> {
            try (LocalCopy copy = new LocalCopy(path, file.size())) {
                Checksums.verify(copy, groups, columns, workspace);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return queries.query(
                    "SELECT "
                            + Sql.commas(
                                    wanted,
                                    column ->
                                            converted(column, groups.getFirst().calendar())) + " FROM "
                            + table(path, first, end, Conversion.READER_OPTIONS),
                    wanted.stream().map(StoredColumn::type).toList());
        });
    }

    private String converted(StoredColumn column, LegacyCalendar calendar) {
        String value = "c" + column.position();
        Layout.Field stored = pin.layout().fields().get(column.position());
        return stored.votes() == 0
                ? Conversion.ofUntyped(value, columnOf(column), column.type())
                : Conversion.of(
                        value,
                        columnOf(column),
                        calendar,
                        stored.type(),
                        column.type(),
                        !stored.ids().isEmpty());
    }

    @Override
    public String firstRows(int piece, int rows, List<Integer> wanted, Path spare) {
        int end = piece + groupsWith(piece, rows).size();
        List<ParquetColumn> columns = wanted.stream().map(footer.columns()::get).toList();
        long bytes = rangesOf(piece, end, columns).stream()
                .mapToLong(ByteRange::length)
                .sum();
        if (!file.isLocal() && bytes > MAX_SAMPLE_COPY_BYTES) {
            end = piece;
        }
        return table(localPath(piece, end, columns), piece, end, "");
    }

    /** A copy lists only these row groups, since it has holes for the others. */
    private Path localPath(int first, int end, List<ParquetColumn> columns) {
        Path path = file.localPath(rangesOf(first, end, columns));
        file.copyAt(path)
                .ifPresent(copy -> copy.replaceEnd(
                        footerRange.start(),
                        Excerpt.footer(footerBytes, first, end, rowsBefore(end) - rowsBefore(first))));
        return path;
    }

    private List<ByteRange> rangesOf(int first, int end, List<ParquetColumn> columns) {
        return footer.groups().subList(first, end).stream()
                .flatMap(group -> ParquetRows.rangesOf(group, columns).stream())
                .toList();
    }

    /** The file's columns in their order as c0, c1 and so on. Only those of the local path may be read. */
    private String table(Path path, int first, int end, String options) {
        String names =
                Sql.commas(IntStream.range(0, footer.columns().size()).boxed().toList(), place -> "c" + place);
        String reader = "read_parquet(" + Sql.literal(Glob.escape(path.toString()))
                + ((ParquetDialect) pin.layout().dialect()).arguments() + options + ") AS stored(" + names + ")";
        long rows = rowsBefore(end) - rowsBefore(first);
        if (rows == footer.rows() || !file.isLocal()) {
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
