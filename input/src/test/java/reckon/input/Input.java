package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.catalog.Catalog;
import reckon.input.scan.Scanner;
import reckon.input.site.LocalSite;
import reckon.plan.Column;
import reckon.plan.Format;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.sql.Sql;

/** A folder of input files, read both by us and by stock DuckDB. Rows are compared as text of their stored values. */
public final class Input implements AutoCloseable {
    public final Path root;
    public final LocalSite site = new LocalSite();
    public final JdbcQueries queries;
    private final Database stock;

    public Input(Path root) throws IOException, SQLException {
        this.root = Files.createDirectories(root).toRealPath();
        queries = new JdbcQueries(Scanner.readableFolders(root.toString()));
        stock = new Database(List.of(this.root));
    }

    /** @param options names and values in turn */
    public static SourceSpec spec(String glob, String... options) {
        SortedMap<String, String> named = new TreeMap<>();
        for (int i = 0; i < options.length; i += 2) {
            named.put(options[i], options[i + 1]);
        }
        Format format =
                glob.contains(".csv") ? Format.CSV : Format.ofTableNamed(glob).orElse(Format.PARQUET);
        return SourceSpec.inInput(format, List.of(glob), named);
    }

    public Path write(String path, byte[] content) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        return Files.write(root.resolve(path), content);
    }

    public Path write(String path, String content) throws IOException {
        return write(path, content.getBytes(UTF_8));
    }

    public Path copy(String query, String path, String... options) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        String with = options.length == 0 ? "" : "(" + String.join(", ", options) + ")";
        stock.rows("COPY (" + query + ") TO " + Sql.literal(root.resolve(path).toString()) + with);
        return root.resolve(path);
    }

    /** The source as a worker gets it. */
    public Source pin(SourceSpec spec) {
        try (Catalog catalog = Catalog.shared(site, root.toString(), root.toString())) {
            return Json.BINARY.readValue(Json.BINARY.writeValueAsBytes(catalog.pin(spec)), Source.class);
        }
    }

    public Source pin(String glob, String... options) {
        return pin(spec(glob, options));
    }

    public static List<Column> columns(Source source, String... names) {
        List<Column> columns = new ArrayList<>();
        for (Source.Field field : source.fields()) {
            columns.add(new Column(columns.size(), field.name(), field.type()));
        }
        columns.removeIf(column -> names.length > 0 && !Arrays.asList(names).contains(column.name()));
        return columns;
    }

    public static List<String> schema(Source source) {
        return source.fields().stream()
                .map(field -> field.name() + " " + field.type())
                .toList();
    }

    public static List<Split> pieces(Source source) {
        List<Split> splits = new ArrayList<>();
        for (int file = 0; file < source.files().size(); file++) {
            for (int piece = 0; piece < source.files().get(file).pieces(); piece++) {
                splits.add(new Split(file, piece, piece + 1));
            }
        }
        return splits;
    }

    static List<Split> wholeFiles(Source source) {
        return IntStream.range(0, source.files().size())
                .mapToObj(file -> new Split(file, 0, source.files().get(file).pieces()))
                .toList();
    }

    public List<String> scan(Source source, String... names) {
        return scan(source, pieces(source), columns(source, names), List.of());
    }

    List<String> scan(Source source, List<Split> splits, List<Column> columns, List<RowFilter> filters) {
        return rows(Scanner.open(root.toString(), source, splits, columns, filters, queries, true));
    }

    /** The rows of a query whose columns are cast to the source's types. */
    public List<String> expected(Source source, String query, String... names) {
        List<Column> columns = columns(source, names);
        List<Integer> positions = IntStream.range(0, columns.size()).boxed().toList();
        String casts = Sql.commas(
                positions, i -> "CAST(#" + (i + 1) + " AS " + columns.get(i).type() + ")");
        return rows(queries.query(
                "SELECT " + casts + " FROM (" + query + ")",
                columns.stream().map(Column::type).toList()));
    }

    public List<String> sampleRows(Catalog catalog, Source source) {
        List<Path> files =
                Lists.map(catalog.sample(source), sample -> Scratch.write(Scratch.newPath(".parquet"), sample.rows()));
        try {
            return expected(source, "FROM read_parquet(" + Sql.list(Lists.map(files, Path::toString)) + ")");
        } finally {
            files.forEach(Scratch::delete);
        }
    }

    public String stockReader(SourceSpec spec) {
        StringBuilder call = new StringBuilder("read_" + spec.format() + "(");
        call.append(
                Sql.list(spec.globs().stream().map(glob -> root + "/" + glob).toList()));
        spec.options().forEach((name, value) -> call.append(", " + name + " = " + value));
        return call + ")";
    }

    public Source assertReadsAsStock(String glob, String... options) {
        Source source = pin(glob, options);
        assertThat(schema(source)).isEqualTo(stockSchema(source));
        assertHasStocksRows(source);
        return source;
    }

    List<String> stockSchema(Source source) {
        return stock.rows("DESCRIBE FROM " + stockReader(source.spec())).stream()
                .map(row -> row.get(0) + " " + stock.type(row.get(1)))
                .toList();
    }

    void assertHasStocksRows(Source source) {
        List<String> expected = expected(source, "FROM " + stockReader(source.spec()));
        assertSameRows(scan(source), expected);
        assertSameRows(scan(source, wholeFiles(source), columns(source), List.of()), expected);
    }

    static void assertSameRows(List<String> actual, List<String> expected) {
        for (int row = 0; row < Math.min(actual.size(), expected.size()); row++) {
            if (!actual.get(row).equals(expected.get(row))) {
                assertThat(actual.get(row)).as("row %d", row).isEqualTo(expected.get(row));
            }
        }
        assertThat(actual.size()).isEqualTo(expected.size());
    }

    public static List<String> rows(BatchStream stream) {
        try (stream) {
            List<String> rows = new ArrayList<>();
            for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
                assertThat(batch.rows()).isPositive();
                for (int row = 0; row < batch.rows(); row++) {
                    int at = row;
                    rows.add(Sql.commas(batch.vectors(), vector -> text(vector, at)));
                }
            }
            return rows;
        }
    }

    private static String text(Vector vector, int row) {
        String value = switch (vector) {
            case Vector.Longs longs -> Long.toString(longs.values()[row]);
            case Vector.Wides wides -> wides.high()[row] + ":" + wides.low()[row];
            case Vector.Bytes _, Vector.Dictionary _ -> Vectors.text(vector, row);
            case Vector.Lists lists ->
                IntStream.range(lists.offsets()[row], lists.offsets()[row + 1])
                        .mapToObj(element -> text(lists.elements(), element))
                        .toList()
                        .toString();
            case Vector.Structs structs ->
                vector.isNull(row)
                        ? ""
                        : structs.fields().stream()
                                .map(field -> text(field, row))
                                .toList()
                                .toString();
        };
        if (vector.isNull(row) && !(vector instanceof Vector.Dictionary) && !value.matches("0|0:0||\\[]")) {
            throw new AssertionError("a NULL holds " + value);
        }
        return vector.isNull(row) ? "NULL" : value;
    }

    @Override
    public void close() throws SQLException {
        site.close();
        queries.close();
        stock.close();
    }
}
