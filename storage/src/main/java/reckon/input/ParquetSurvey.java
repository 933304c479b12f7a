package reckon.input;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import reckon.input.InputSite.Survey;
import reckon.input.InputSite.SurveyedFile;
import reckon.parquet.ByteRange;
import reckon.parquet.Footer;
import reckon.parquet.ParquetColumn;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec.Format;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Reads the footers of a site's Parquet files, each only as far as its first row group. */
final class ParquetSurvey {
    private final Store store;
    private final SortedMap<String, String> options;
    private final Database database;

    private record Found(Store.Entry entry, String fingerprint, Footer footer, int footerBytes) {}

    private record Group(int number, List<Found> files) {}

    ParquetSurvey(Store store, ReadOptions options, Database database) {
        this.store = store;
        this.options = options.ofOneFile(Format.PARQUET);
        this.database = database;
    }

    Survey of(List<Store.Entry> entries) {
        SequencedMap<List<ParquetColumn>, Group> groups = new LinkedHashMap<>();
        List<SurveyedFile> files = new ArrayList<>();
        for (Found found : Parallel.map(
                entries, store.parallelism(), entry -> Failures.reading(entry.path(), () -> read(entry)))) {
            Group group =
                    groups.computeIfAbsent(found.footer().columns(), _ -> new Group(groups.size(), new ArrayList<>()));
            group.files().add(found);
            files.add(new SurveyedFile(
                    found.entry().path(),
                    found.entry().bytes(),
                    found.entry().modifiedMillis(),
                    found.fingerprint(),
                    found.footer().rows(),
                    Math.max(1, found.footer().groupCount()),
                    group.number()));
        }
        return new Survey(
                files,
                groups.values().stream().map(group -> layout(group.files())).toList());
    }

    private Found read(Store.Entry entry) {
        try (OpenFile file = store.open(entry)) {
            byte[] footer = Footer.bytesOf(file);
            String fingerprint = file.isVersioned()
                    ? entry.version()
                    : Fingerprint.ofParquet(file, footer).text();
            return new Found(entry, fingerprint, Footer.parse(footer, 1), footer.length);
        }
    }

    private Layout layout(List<Found> files) {
        Found first = files.getFirst();
        List<ParquetColumn> columns = first.footer().columns();
        List<Layout.Field> named = isPlain(columns)
                ? columns.stream().map(ParquetSurvey::fieldOf).toList()
                : Failures.reading(first.entry().path(), () -> describe(first));
        int withRows =
                (int) files.stream().filter(file -> file.footer().rows() > 0).count();
        List<Layout.Field> fields = new ArrayList<>();
        for (int position = 0; position < columns.size(); position++) {
            Layout.Field field = named.get(position);
            fields.add(new Layout.Field(
                    field.name(), field.type(), field.votes() * withRows, storedBytes(files, columns.get(position))));
        }
        return new Layout(fields, options, null);
    }

    /** Otherwise only DuckDB knows the columns' types, or the names that it gives to namesakes. */
    private boolean isPlain(List<ParquetColumn> columns) {
        return options.isEmpty()
                && columns.stream()
                        .allMatch(column ->
                                column.flat() != null && !column.name().isEmpty())
                && columns.stream()
                                .map(column -> Layout.keyOf(column.name()))
                                .distinct()
                                .count()
                        == columns.size();
    }

    private static Layout.Field fieldOf(ParquetColumn column) {
        ParquetColumn.Flat flat = Objects.requireNonNull(column.flat());
        return new Layout.Field(column.name(), flat.type(), 1, 0);
    }

    private List<Layout.Field> describe(Found found) {
        try (OpenFile file = store.open(found.entry())) {
            ByteRange footer = new ByteRange(file.size() - found.footerBytes(), file.size());
            String path =
                    Sql.literal(Glob.escape(file.localPath(List.of(footer)).toString()));
            String arguments = Layout.arguments(options);
            return database.rows("DESCRIBE FROM read_parquet(" + path + arguments + ")").stream()
                    .map(row -> fieldOf(row.get(0), row.get(1)))
                    .toList();
        }
    }

    private Layout.Field fieldOf(String name, String type) {
        try {
            return switch (type) {
                case "\"NULL\"" -> new Layout.Field(name, Type.INTEGER, 0, 0);
                case "TIMESTAMPTZ_NS" -> new Layout.Field(name, Type.of(Type.Kind.TIMESTAMPTZ), 1, 0);
                default -> new Layout.Field(name, database.type(type), 1, 0);
            };
        } catch (ReckonException e) {
            throw new ReckonException(e.kind(), "in column " + name + ", " + e.getMessage(), e);
        }
    }

    private static long storedBytes(List<Found> files, ParquetColumn column) {
        double bytes = 0;
        for (Found file : files) {
            for (Footer.RowGroup group : file.footer().groups()) {
                for (ByteRange range : group.ranges(column)) {
                    bytes += (double) range.length() * file.footer().rows() / Math.max(1, group.rows());
                }
            }
        }
        return (long) bytes;
    }
}
