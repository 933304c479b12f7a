package reckon.input.lines;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FileRows;
import reckon.input.format.StoredColumn;
import reckon.plan.Lists;

/** The records that a scan leaves out of a file, as rows. They depend on nothing but the file and its dialect. */
public final class RejectRows implements FileRows {
    /** A scan that is read only for what it rejects. */
    public interface Finder extends FileRows {
        /** Returns whether there was more text. All of a window's rows may be rejects. */
        boolean nextWindow();
    }

    private final String path;
    private final List<StoredColumn> wanted;
    private final List<BadRecord> window = new ArrayList<>();
    private final Finder good;
    private final TextFile.Lines lines;

    /** @param finder opens a scan that tells of each reject once */
    public RejectRows(
            String path,
            TextFile.Lines lines,
            List<StoredColumn> wanted,
            Function<Consumer<BadRecord>, Finder> finder) {
        this.path = path;
        this.wanted = wanted;
        this.lines = lines;
        good = finder.apply(window::add);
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
