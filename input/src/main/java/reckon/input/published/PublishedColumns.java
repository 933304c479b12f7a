package reckon.input.published;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import reckon.input.Database;
import reckon.input.Failures;
import reckon.input.Scratch;
import reckon.input.pin.PublishedFile;
import reckon.input.store.Glob;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.parquet.Footer;
import reckon.parquet.ListLevels;
import reckon.parquet.ParquetColumn;
import reckon.parquet.Trailer;
import reckon.plan.FileOutline;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/** Reads which columns a published file has, in the types in which it stores them. Any thread may call. */
public final class PublishedColumns implements AutoCloseable {
    private final Store store;
    private final Database database = new Database(List.of(Scratch.FOLDER));
    private final Map<ByteBuffer, Type> bySchema = new ConcurrentHashMap<>();

    public PublishedColumns(String warehouse) {
        store = Store.at(warehouse, true);
    }

    /** A row of the file, as a STRUCT. */
    public Type of(PublishedFile file) {
        FileOutline outline = file.written().outline();
        Footer footer = outline != null
                ? OutlinedFiles.footerOf(outline.schema())
                : Failures.reading(file.path(), () -> {
                    try (OpenFile open = store.open(file.entryIn(store))) {
                        return Footer.parse(Footer.bytesOf(open), 0);
                    }
                });
        return bySchema.computeIfAbsent(footer.schema(), _ -> rowOf(footer));
    }

    /** A column with the NULL arrays of release 0.2.0, if the file has one. Files with an outline are younger. */
    public Optional<String> withShiftedElements(PublishedFile file) {
        return file.written().outline() != null
                ? Optional.empty()
                : Failures.reading(file.path(), () -> {
                    try (OpenFile open = store.open(file.entryIn(store))) {
                        Footer footer = Footer.parse(Footer.bytesOf(open), Integer.MAX_VALUE);
                        return footer.columns().stream()
                                .filter(column -> !ListLevels.areSound(open, footer, column))
                                .map(ParquetColumn::name)
                                .findFirst();
                    }
                });
    }

    private Type rowOf(Footer footer) {
        List<Type> types = new ArrayList<>();
        for (ParquetColumn column : footer.columns()) {
            ParquetColumn.Flat flat = column.flat();
            if (flat == null) {
                types.add(described(footer, types.size()));
            } else {
                boolean inMillis = flat.stored() == ParquetColumn.Stored.MILLISECONDS;
                types.add(inMillis ? Type.of(Type.Kind.TIMESTAMP_MS) : flat.type());
            }
        }
        return Types.struct(Lists.map(footer.columns(), ParquetColumn::name), types);
    }

    private Type described(Footer footer, int position) {
        Path empty = Scratch.write(Scratch.newPath(".parquet"), Trailer.emptyFile(footer.schema()));
        try {
            String file = Sql.literal(Glob.escape(empty.toString()));
            String columns = "DESCRIBE FROM read_parquet(%s, hive_partitioning = false)".formatted(file);
            String leaves =
                    "SELECT concat(converted_type) FROM parquet_schema(%s) WHERE type IS NOT NULL".formatted(file);
            return asStored(
                    database.type(database.rows(columns).get(position).get(1)),
                    database.rows(leaves).stream()
                            .skip(footer.columns().get(position).firstLeaf())
                            .map(List::getFirst)
                            .iterator());
        } finally {
            Scratch.delete(empty);
        }
    }

    /** DuckDB describes a timestamp in milliseconds as any other, so each leaf's converted type has to tell. */
    private static Type asStored(Type type, Iterator<String> leaves) {
        if (type.children().isEmpty()) {
            return leaves.next().equals("TIMESTAMP_MILLIS") ? Type.of(Type.Kind.TIMESTAMP_MS) : type;
        }
        return Types.withChildren(type, Lists.map(type.children(), child -> asStored(child, leaves)));
    }

    @Override
    public void close() {
        database.close();
    }
}
