package reckon.input.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.columns.BatchStream;
import reckon.columns.Queries;
import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FileRows;
import reckon.input.format.Kept;
import reckon.input.format.Layout;
import reckon.input.format.PieceTest;
import reckon.input.format.Pin;
import reckon.input.format.StoredColumn;
import reckon.input.store.HashedFile;
import reckon.input.store.ReadPace;
import reckon.parquet.Workspace;
import reckon.plan.Column;
import reckon.plan.FileRead;
import reckon.plan.Source;
import reckon.plan.Split;

/** One split's rows as the scan's columns: those that the file stores, found by name, and those of its path. */
final class OpenSplit implements FileRows {

    private final List<Column> columns;
    private final Queries queries;
    private final Split split;
    private final Pin pin;
    private final HashedFile file;
    private final FileRows stored;
    private final int[] storedIndexes;
    private final @Nullable String[] constantSql;
    private final @Nullable Vector[] constants;
    private final @Nullable KeyedColumn[] keyed;

    /**
     * Closes the file if it fails.
     *
     * @param hashesAll whether to hash the bytes that nothing needs too, unless the store has a version of them
     */
    OpenSplit(
            SplitQueue.Opened opened,
            Split split,
            Source source,
            Selection selection,
            Workspace workspace,
            Queries queries,
            boolean hashesAll) {
        this.columns = selection.columns();
        this.queries = queries;
        this.split = split;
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
            if (hashesAll && !file.isVersioned()) {
                opened.pieces().shareOf(split).ifPresent(file::cover);
            }
            stored = opened.pieces().rows(split, wanted, test, workspace, queries);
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
                        .map(key -> KeyedColumn.of(column, key, sql -> evaluate(sql, column)))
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
        return view(column, rows, count, Scratch.NONE);
    }

    @Override
    public Vector view(int column, int[] rows, int count, Scratch scratch) {
        if (constantSql[column] != null) {
            return constant(column, count);
        }
        Vector values = stored.view(storedIndexes[column], rows, count, scratch);
        return keyed[column] == null ? values : keyed[column].checked(values, count);
    }

    @Override
    public int select(int column, int[] rows, int count, RowFilter filter, int[] selected) {
        return constantSql[column] == null && keyed[column] == null
                ? stored.select(storedIndexes[column], rows, count, filter, selected)
                : -1;
    }

    @Override
    public void check(int[] rows, int count, Kept kept) {
        stored.check(rows, count, kept);
    }

    @Override
    public boolean hasDoubts() {
        return stored.hasDoubts();
    }

    @Override
    public long skippedRows() {
        return stored.skippedRows();
    }

    private Vector evaluate(String sql, Column column) {
        try (BatchStream value = queries.query("SELECT " + sql, List.of(column.type()))) {
            return Objects.requireNonNull(value.next()).vector(0);
        }
    }

    private Vector constant(int column, int count) {
        Vector constant = constants[column];
        if (constant == null) {
            constant = evaluate(Objects.requireNonNull(constantSql[column]), columns.get(column));
            constants[column] = constant;
        }
        return Vectors.repeat(constant, 0, count);
    }

    Split split() {
        return split;
    }

    /** To be called after its last row. */
    void finishHash() {
        file.finishCover();
    }

    ReadPace pace() {
        return file.pace();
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
