package reckon.input;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Queries;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.parquet.Workspace;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.night.FileRead;
import reckon.plan.night.Spellings;

/** One split's rows as the scan's columns: those that the file stores, found by name, and those of its path. */
final class OpenSplit implements FileRows {
    private static final int AGAIN_ROWS = 4_096;

    private final List<Column> columns;
    private final Queries queries;
    private final Pin pin;
    private final HashedFile file;
    private final Selection selection;
    /** The scan's stored columns, and more after them. */
    private final Function<List<StoredColumn>, FileRows> storedWith;

    private final int storedColumns;
    private FileRows stored;
    private final int[] storedIndexes;
    private final @Nullable String[] constantSql;
    private final @Nullable Vector[] constants;
    private final @Nullable KeyedColumn[] keyed;

    /** Closes the file if it fails. */
    OpenSplit(
            SplitQueue.Opened opened,
            Split split,
            Source source,
            Selection selection,
            Workspace workspace,
            Queries queries) {
        this.columns = selection.columns();
        this.selection = selection;
        this.queries = queries;
        pin = opened.pin();
        file = opened.file();
        storedIndexes = new int[columns.size()];
        constantSql = new String[columns.size()];
        constants = new Vector[columns.size()];
        keyed = new KeyedColumn[columns.size()];
        try {
            List<StoredColumn> wanted = findColumns(source);
            PieceTest test = bounds -> pin.file().rows() == 0
                    || selection.mayPass(column -> constantSql[column] == null
                            ? bounds.apply(storedIndexes[column])
                                    .filter(ends -> keyed[column] == null || keyed[column].agreesWith(ends, 2))
                            : Optional.of(constant(column, 2)));
            Pieces pieces = opened.pieces();
            storedColumns = wanted.size();
            storedWith = more -> pieces.rows(split, Lists.join(wanted, more), test, workspace, queries);
            stored = storedWith.apply(List.of());
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    /** Returns those that the file stores. */
    private List<StoredColumn> findColumns(Source source) {
        List<StoredColumn> wanted = new ArrayList<>();
        // A file without rows adds nothing, whatever columns it has.
        for (int i = 0; i < columns.size() && pin.file().rows() > 0; i++) {
            Column column = columns.get(i);
            constantSql[i] = pin.constantOf(column.name(), column.type());
            if (constantSql[i] == null) {
                keyed[i] = Optional.ofNullable(pin.folderKeys().get(Layout.keyOf(column.name())))
                        // A warehouse's folders are named by the keys of runs.
                        .filter(_ -> !source.spec().published())
                        .flatMap(HivePartitions::textOf)
                        .flatMap(key -> KeyedColumn.of(
                                column.name(), column.type(), key, !Pins.isMeantKey(source, column.name())))
                        .orElse(null);
                storedIndexes[i] = wanted.size();
                wanted.add(
                        new StoredColumn(pin.positionOf(column.name(), column.type()), column.name(), column.type()));
            }
        }
        return wanted;
    }

    @Override
    public int advance(int maxRows) {
        return stored.advance(maxRows);
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        if (constantSql[column] != null) {
            return constant(column, count);
        }
        Vector values = stored.read(storedIndexes[column], rows, count);
        return keyed[column] == null ? values : keyed[column].checked(values, count);
    }

    @Override
    public int select(int column, RowFilter filter, int[] selected) {
        return constantSql[column] == null && keyed[column] == null
                ? stored.select(storedIndexes[column], filter, selected)
                : -1;
    }

    @Override
    public void check(int[] rows, int count, Kept kept) {
        stored.check(rows, count, kept);
    }

    @Override
    public long skippedRows() {
        return stored.skippedRows();
    }

    @Override
    public Spellings spellings() {
        return stored.spellings().in(pin.file().path());
    }

    private Vector constant(int column, int count) {
        Vector constant = constants[column];
        if (constant == null) {
            try (BatchStream value = queries.query(
                    "SELECT " + constantSql[column], List.of(columns.get(column).type()))) {
                constant = Objects.requireNonNull(value.next()).vector(0);
            }
            constants[column] = constant;
        }
        return Vectors.repeat(constant, 0, count);
    }

    /** Goes over the passing rows again. Of its folder keys, those that the scan reads count. */
    void sampleWholeRows(WholeRows into) {
        List<Vector> keys = IntStream.range(0, columns.size())
                .boxed()
                .filter(column -> constantSql[column] != null
                        && pin.folderKeys()
                                .containsKey(Layout.keyOf(columns.get(column).name())))
                .map(column -> constant(column, 1))
                .toList();
        if (pin.file().rows() > 0) {
            into.sample(pin, keys, this::readAgain);
        }
    }

    private void readAgain(List<StoredColumn> more, Consumer<Batch> take) {
        FileRows first = stored;
        try (FileRows again = storedWith.apply(more)) {
            stored = again;
            for (int count = advance(AGAIN_ROWS); count > 0; count = advance(AGAIN_ROWS)) {
                int[] rows = selection.passingRows(this, count);
                if (rows.length > 0) {
                    take.accept(new Batch(
                            rows.length,
                            IntStream.range(storedColumns, storedColumns + more.size())
                                    .mapToObj(column -> again.read(column, rows, rows.length))
                                    .toList()));
                }
            }
        } finally {
            stored = first;
        }
    }

    /** Hashes the bytes that nothing needed too, unless the store has a version of them. A file's splits cover it together. */
    void hashShareOf(Split split) {
        if (!file.isVersioned()) {
            int pieces = pin.file().pieces();
            file.readRest(file.size() * split.firstPiece() / pieces, file.size() * split.endPiece() / pieces);
        }
    }

    FileRead hashed() {
        return file.soFar();
    }

    void checkUnchanged() {
        file.checkUnchanged();
    }

    @Override
    public void close() {
        try (file) {
            stored.close();
        }
    }
}
