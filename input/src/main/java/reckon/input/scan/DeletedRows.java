package reckon.input.scan;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.commons.io.function.Uncheck;
import org.roaringbitmap.longlong.Roaring64NavigableMap;
import reckon.columns.Batch;
import reckon.columns.RowFilters;
import reckon.columns.Vector;
import reckon.input.Failures;
import reckon.input.format.FileRows;
import reckon.input.parquet.ParquetRows;
import reckon.input.pin.TableFile;
import reckon.input.pin.TableFile.Deletes;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.parquet.ByteRange;
import reckon.parquet.ColumnReader;
import reckon.parquet.Footer;
import reckon.parquet.ParquetColumn;
import reckon.parquet.Workspace;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** Reads which rows of one file of a table are deleted, from Iceberg's deletion vectors and position delete files. */
public final class DeletedRows {
    private static final int VECTOR_MAGIC = 0xD1D33964;
    private static final Column FILE = new Column(0, "file_path", Type.VARCHAR);
    private static final Column POSITION = new Column(1, "pos", Type.BIGINT);

    private DeletedRows() {}

    /** Their positions in the file. */
    public static Roaring64NavigableMap of(Store store, List<Deletes> all) {
        Roaring64NavigableMap positions = new Roaring64NavigableMap();
        for (Deletes deletes : all) {
            Store.Entry entry =
                    TableFile.entries(store, List.of(deletes.path())).getFirst();
            positions.or(Failures.reading(deletes.path(), () -> {
                if (entry.bytes() != deletes.bytes()) {
                    throw new Failures.Changed("it has another size");
                }
                try (OpenFile file = store.forOneThread().open(entry)) {
                    ByteRange vector = deletes.vector();
                    return vector == null ? listed(file, deletes.dataFile()) : vector(file, vector);
                }
            }));
        }
        return positions;
    }

    /** A length, a magic number, a portable Roaring bitmap, and the CRC-32 of the last two. */
    private static Roaring64NavigableMap vector(OpenFile file, ByteRange range) {
        byte[] bytes = file.read(range.start(), Math.toIntExact(range.length()));
        ByteBuffer numbers = ByteBuffer.wrap(bytes);
        int checked = bytes.length - 2 * Integer.BYTES;
        CRC32 crc = new CRC32();
        crc.update(bytes, Integer.BYTES, checked);
        if (numbers.getInt() != checked
                || numbers.getInt() != VECTOR_MAGIC
                || numbers.getInt(Integer.BYTES + checked) != (int) crc.getValue()) {
            throw new ReckonException(DATA, "its deletion vector is damaged.");
        }
        Roaring64NavigableMap positions = new Roaring64NavigableMap();
        Uncheck.run(() -> positions.deserializePortable(
                new DataInputStream(new ByteArrayInputStream(bytes, numbers.position(), checked - Integer.BYTES))));
        return positions;
    }

    private static Roaring64NavigableMap listed(OpenFile file, String dataFile) {
        Footer footer = Footer.parse(Footer.bytesOf(file), Integer.MAX_VALUE);
        Expr isOwn = new Expr.Compare(Expr.Comparison.EQUAL, FILE.ref(), new Expr.Literal(Type.VARCHAR, dataFile));
        Selection selection = new Selection(
                List.of(POSITION), List.of(RowFilters.compile(isOwn).orElseThrow()));
        List<ParquetColumn> columns = Lists.map(selection.columns(), column -> find(footer, column));
        Roaring64NavigableMap positions = new Roaring64NavigableMap();
        Workspace workspace = Workspace.acquire();
        try (FileRows rows = new ParquetRows(file, footer.groups(), columns, selection, workspace)) {
            for (int count; (count = rows.advance(Selection.MAX_WINDOW_ROWS)) > 0; ) {
                Batch own = selection.apply(rows, count);
                for (int row = 0; own != null && row < own.rows(); row++) {
                    positions.addLong(((Vector.Longs) own.vector(0)).values()[row]);
                }
            }
        } finally {
            workspace.release();
        }
        return positions;
    }

    private static ParquetColumn find(Footer footer, Column wanted) {
        return footer.columns().stream()
                .filter(column -> column.name().equals(wanted.name()))
                .flatMap(column -> column.as(wanted.type()).stream())
                .filter(column -> footer.groups().stream().allMatch(group -> ColumnReader.canRead(group, column)))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        DATA, "it has no column " + wanted.name() + " of a type and compression that Reckon reads."));
    }
}
