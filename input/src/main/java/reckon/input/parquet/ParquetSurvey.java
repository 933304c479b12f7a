package reckon.input.parquet;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import reckon.input.Database;
import reckon.input.Failures;
import reckon.input.Scratch;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.store.Fingerprint;
import reckon.input.store.Glob;
import reckon.input.store.OpenFile;
import reckon.input.store.Origin;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.input.types.StoredTypes;
import reckon.parquet.ByteRange;
import reckon.parquet.Durations;
import reckon.parquet.Footer;
import reckon.parquet.JoinedFiles;
import reckon.parquet.ParquetColumn;
import reckon.parquet.Trailer;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Reads the footers of a site's Parquet files, each only as far as its first row group, and keeps none of them. */
public final class ParquetSurvey {
    /** Bytes, for all surveys of the process. */
    private static final Semaphore FOOTERS_IN_MEMORY = new Semaphore(Trailer.MAX_FOOTER_BYTES);

    /** Of all the different schemas of one source. They go into its plan. */
    private static final long MAX_SCHEMA_BYTES = 4 << 20;

    private static final int MOST_GUESSED_BYTES = 64 << 10;

    private final Store store;
    private final ParquetDialect dialect;
    private final Database database;
    private final boolean ofTable;
    private final Map<List<Object>, Group> groups = new HashMap<>();
    private final AtomicInteger longestFooterBytes = new AtomicInteger();
    private long schemaBytes;
    private volatile boolean hasManyFiles;
    private volatile @Nullable Group last;

    private record Found(Store.Entry entry, String fingerprint, long glimpse, long rows, int pieces, Group group) {}

    /** The files with the same columns. */
    private static final class Group {
        final List<ParquetColumn> columns;
        final ByteBuffer schema;
        final Map<String, String> units;
        final long[] storedBytes;
        int filesWithRows;

        Group(Footer footer, Map<String, String> units) {
            this.units = units;
            columns = footer.columns();
            schema = footer.schema();
            storedBytes = new long[columns.size()];
        }

        synchronized void add(Footer footer) {
            filesWithRows += footer.rows() > 0 ? 1 : 0;
            for (Footer.RowGroup group : footer.groups()) {
                double times = (double) footer.rows() / Math.max(1, group.rows());
                for (int column = 0; column < storedBytes.length; column++) {
                    for (ByteRange range : group.ranges(columns.get(column))) {
                        storedBytes[column] += (long) (range.length() * times);
                    }
                }
            }
        }
    }

    public ParquetSurvey(Store store, ReadOptions options, Database database) {
        ofTable = options.spec() instanceof SourceSpec.TableFiles;
        this.store = store;
        dialect = new ParquetDialect(options.ofOneFile());
        this.database = database;
    }

    Survey of(List<Store.Entry> entries, Runnable onFile) {
        hasManyFiles = entries.size() > store.parallelism();
        SequencedMap<Group, Integer> numbers = new LinkedHashMap<>();
        List<SurveyedFile> files = new ArrayList<>();
        List<Unreadable> unreadable = new ArrayList<>();
        for (Found found : Unreadable.without(
                store, entries, entry -> Failures.reading(entry.path(), () -> read(entry)), onFile, unreadable)) {
            files.add(new SurveyedFile(
                    found.entry().path(),
                    found.entry().bytes(),
                    found.entry().modifiedMillis(),
                    found.fingerprint(),
                    found.rows(),
                    found.pieces(),
                    numbers.computeIfAbsent(found.group(), _ -> numbers.size()),
                    found.entry().origin().withGlimpse(found.glimpse())));
        }
        return new Survey(files, numbers.keySet().stream().map(this::layout).toList(), unreadable);
    }

    private Found read(Store.Entry entry) {
        try (OpenFile file = store.open(entry)) {
            Trailer trailer = trailerOf(file);
            FOOTERS_IN_MEMORY.acquireUninterruptibly(trailer.footerBytes());
            try {
                byte[] bytes = trailer.footer();
                String fingerprint = file.isVersioned()
                        ? entry.version()
                        : Fingerprint.ofParquet(file, bytes).text();
                Footer footer = Footer.parse(bytes, 1);
                if (footer.rows() == 0) {
                    // No scan will open it.
                    JoinedFiles.refuse(file, footer, file.size() - bytes.length);
                }
                Group group = add(footer, Durations.unitsIn(bytes));
                return new Found(
                        entry,
                        fingerprint,
                        Origin.hashOf(bytes),
                        footer.rows(),
                        Math.max(1, footer.groupCount()),
                        group);
            } finally {
                FOOTERS_IN_MEMORY.release(trailer.footerBytes());
            }
        }
    }

    /** The files of a source have like footers, and with many files any more bytes than those would fill the link. */
    private Trailer trailerOf(OpenFile file) {
        int longest = longestFooterBytes.get();
        if (longest > 0 || hasManyFiles) {
            file.readEndAlone();
        }
        Trailer trailer = longest > 0
                ? new Trailer(file, Math.min(longest + longest / 4, MOST_GUESSED_BYTES))
                : new Trailer(file);
        longestFooterBytes.accumulateAndGet(trailer.footerBytes(), Math::max);
        return trailer;
    }

    /** Nearly always it is that of the file before, which the schema's bytes tell faster than its columns. */
    private Group add(Footer footer, Map<String, String> units) {
        Group group = last;
        if (group == null || !group.schema.equals(footer.schema()) || !group.units.equals(units)) {
            group = groupOf(footer, units);
            last = group;
        }
        group.add(footer);
        return group;
    }

    private synchronized Group groupOf(Footer footer, Map<String, String> units) {
        return groups.computeIfAbsent(List.of(footer.columns(), units), _ -> {
            schemaBytes += footer.schema().remaining();
            if (schemaBytes > MAX_SCHEMA_BYTES) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "with this file, the different lists of columns of one input exceed " + (MAX_SCHEMA_BYTES >> 20)
                                + " MiB. Write the files with the same columns in the same order.");
            }
            return new Group(footer, units);
        });
    }

    /** Of files that are not opened, since their manifests describe them. */
    public Layout layoutOf(Footer empty, int filesWithRows, long[] storedBytes) {
        Group group = new Group(empty, Map.of());
        group.filesWithRows = filesWithRows;
        System.arraycopy(storedBytes, 0, group.storedBytes, 0, storedBytes.length);
        return layout(group);
    }

    private Layout layout(Group group) {
        List<List<String>> described = isPlain(group.columns) ? List.of() : describe(group.schema);
        List<Layout.Field> fields = new ArrayList<>();
        for (int position = 0; position < group.columns.size(); position++) {
            ParquetColumn column = group.columns.get(position);
            List<String> row = described.size() == group.columns.size() ? described.get(position) : List.of();
            Optional<Type> type = typeOf(column, row.isEmpty() ? null : row.get(1));
            fields.add(new Layout.Field(
                    row.isEmpty() ? column.name() : row.getFirst(),
                    type.orElse(Type.VARCHAR),
                    type.isPresent() && !StoredTypes.holdsNothing(column) ? group.filesWithRows : 0,
                    group.storedBytes[position],
                    group.units.get(column.name()),
                    null,
                    ofTable ? column.fieldIds() : List.of()));
        }
        return new Layout(fields, dialect);
    }

    /** Empty if it has a type that plans lack, which matters only to a scan of this column. */
    private Optional<Type> typeOf(ParquetColumn column, @Nullable String described) {
        ParquetColumn.Flat flat = column.flat();
        if (flat != null && (described == null || !flat.type().equals(Type.BLOB))) {
            return Optional.of(flat.type());
        }
        return described == null ? Optional.empty() : StoredTypes.of(column, described, database::type);
    }

    /** Otherwise only DuckDB knows the columns' types, or the names that it gives to namesakes. */
    private boolean isPlain(List<ParquetColumn> columns) {
        return dialect.options().isEmpty()
                && columns.stream()
                        .allMatch(column ->
                                column.flat() != null && !column.name().isEmpty())
                && columns.stream()
                                .map(column -> Layout.keyOf(column.name()))
                                .distinct()
                                .count()
                        == columns.size();
    }

    /** Each column's name and type. Nothing if DuckDB refuses the schema, whose flat columns we can still read. */
    private List<List<String>> describe(ByteBuffer schema) {
        Path empty = Scratch.write(Scratch.newPath(".parquet"), Trailer.emptyFile(schema));
        try {
            return database.rows("DESCRIBE FROM read_parquet(" + Sql.literal(Glob.escape(empty.toString()))
                    + dialect.arguments() + ")");
        } catch (ReckonException refused) {
            if (dialect.options().isEmpty()) {
                return List.of();
            }
            throw refused;
        } finally {
            Scratch.delete(empty);
        }
    }
}
