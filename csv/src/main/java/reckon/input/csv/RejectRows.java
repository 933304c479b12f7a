package reckon.input.csv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FileRows;
import reckon.input.format.StoredColumn;
import reckon.input.lines.TextFile;
import reckon.parquet.ByteRange;
import reckon.plan.Lists;

/** The records that {@link CsvRows} leaves out of a whole file. They depend on nothing but the file and the dialect. */
final class RejectRows implements FileRows {
    private final String path;
    private final List<StoredColumn> wanted;
    private final List<BadRecord> window = new ArrayList<>();
    private final CsvRows good;
    private final TextFile.Lines lines;

    RejectRows(
            String path,
            TextFile file,
            ByteRange range,
            CsvDialect dialect,
            List<StoredColumn> wanted,
            Queries queries) {
        this.path = path;
        this.wanted = wanted;
        good = new CsvRows(file, range, dialect, List.of(), queries, window::add);
        lines = file.lines(dialect.syntax().lineEnd());
    }

    @Override
    public int advance(int maxRows) {
        window.clear();
        boolean more = true;
        while (more && window.isEmpty()) {
            more = good.nextWindow();
        }
        window.sort(Comparator.comparingLong(BadRecord::offset));
        return window.size();
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        List<BadRecord> records =
                Arrays.stream(rows, 0, count).mapToObj(window::get).toList();
        return switch (wanted.get(column).name()) {
            case "file" -> texts(records, _ -> path);
            case "line" ->
                new Vector.Longs(
                        records.stream()
                                .mapToLong(record -> lines.at(record.offset()))
                                .toArray(),
                        null);
            case "column" -> texts(records, BadRecord::column);
            case "text" -> texts(records, BadRecord::text);
            default -> texts(records, BadRecord::cause);
        };
    }

    private static Vector texts(List<BadRecord> records, Function<BadRecord, @Nullable String> part) {
        Vector.Bytes texts = Vectors.strings(Lists.map(records, record -> Objects.toString(part.apply(record), "")));
        return new Vector.Bytes(
                texts.data(),
                texts.offsets(),
                Vectors.nullsWhere(records.size(), row -> part.apply(records.get(row)) == null));
    }

    @Override
    public void close() {
        try (lines) {
            good.close();
        }
    }
}
