package reckon.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.BatchStream;
import reckon.columns.Queries;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FolderKeys;
import reckon.input.format.Layout;
import reckon.input.format.Pin;
import reckon.input.format.StoredColumn;
import reckon.input.lines.BadRecord;
import reckon.input.lines.RejectRows;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.parquet.ByteRange;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * The good rows of a range of a file. Every declared column of every line is checked, so whether a record is bad does not depend
 * on what reads it. A bad one fails the scan with its line, or is left out as a reject.
 */
final class JsonRows implements RejectRows.Finder {
    private final Pin pin;
    private final Queries queries;
    private final RequiredKeys required;
    private final TextFile file;
    private final TextFile.Text text;
    private final Records records;
    private final List<Layout.Field> fields;
    private final boolean storesRejects;
    private final List<StoredColumn> wanted;
    private final Consumer<BadRecord> rejected;
    private final List<Converter> converters;
    /** By position. A text always fits, so it is made only for the rows that are asked for. */
    private final @Nullable Vector[] converted;

    private final Map<Integer, Vector> folderValues = new HashMap<>();
    /** The rows that fit, unless all do. */
    private int @Nullable [] good;

    /** @param rejected is told of each reject once */
    JsonRows(
            TextFile file,
            ByteRange range,
            Pin pin,
            List<StoredColumn> wanted,
            Queries queries,
            Consumer<BadRecord> rejected) {
        JsonDialect dialect = JsonDialect.of(pin.layout());
        this.pin = pin;
        this.queries = queries;
        required = dialect.keys();
        this.file = file;
        this.wanted = wanted;
        this.rejected = rejected;
        storesRejects = dialect.rejects() != JsonDialect.Rejects.FAIL;
        fields = dialect.columns();
        converters =
                Lists.map(fields, field -> Converter.of(Layout.keyOf(field.name()), field.type(), dialect, queries));
        converted = new Vector[fields.size()];
        text = file.text(range);
        records = new Records(
                new TextBuffer(text, range.start(), file.isPlain() ? range.length() : Integer.MAX_VALUE),
                Lists.map(fields, Layout.Field::name));
    }

    @Override
    public int advance(int maxRows) {
        while (nextWindow()) {
            int rows = good == null ? records.rows() : good.length;
            if (rows > 0) {
                return rows;
            }
        }
        return 0;
    }

    @Override
    public boolean nextWindow() {
        if (!records.advance()) {
            return false;
        }
        List<BadRecord> bad = new ArrayList<>(records.malformed());
        BitSet misfits = new BitSet();
        for (int position = 0; position < converted.length; position++) {
            Layout.Field field = fields.get(position);
            String key = Layout.keyOf(field.name());
            if (required.has(key) && !pin.folderKeys().containsKey(key)) {
                Spans values = records.column(position);
                for (int row = 0; row < records.rows(); row++) {
                    if (!values.has(row) && !misfits.get(row)) {
                        misfits.set(row);
                        bad.add(records.describe(row, field.name(), "it " + required.lackOf(key)));
                    }
                }
            }
            if (field.type().kind() != Type.Kind.VARCHAR) {
                converted[position] = converters
                        .get(position)
                        .read(records.text(), records.column(position), records.rows(), (start, end, advice) -> {
                            int row = records.rowAt(start);
                            if (!misfits.get(row)) {
                                misfits.set(row);
                                bad.add(records.describe(row, field.name(), misfit(field, start, end, advice)));
                            }
                        });
            }
        }
        if (!storesRejects) {
            bad.stream().min(Comparator.comparingLong(BadRecord::offset)).ifPresent(this::fail);
        }
        bad.forEach(rejected);
        good = misfits.isEmpty()
                ? null
                : IntStream.range(0, records.rows())
                        .filter(row -> !misfits.get(row))
                        .toArray();
        return true;
    }

    private String misfit(Layout.Field field, int start, int end, String advice) {
        return TextFile.shown(new String(records.text(), start, end - start, UTF_8)) + " does not fit the column "
                + Sql.identifier(field.name()) + " of type " + field.type() + (advice.isEmpty() ? "" : ". " + advice);
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        int position = wanted.get(column).position();
        int[] fitting = good;
        int[] chosen = fitting == null
                ? rows
                : IntStream.range(0, count).map(i -> fitting[rows[i]]).toArray();
        Vector values = stored(position, chosen, count);
        String inFolder = pin.folderKeys().get(Layout.keyOf(fields.get(position).name()));
        Spans spans = records.column(position);
        if (inFolder == null || IntStream.range(0, count).allMatch(i -> spans.has(chosen[i]))) {
            return values;
        }
        // The scan compares this with the folder's value, so a record with another must show.
        Vector ofFolder = folderValues.computeIfAbsent(position, _ -> folderValue(fields.get(position), inFolder));
        return IntStream.range(0, count)
                .filter(i -> spans.has(chosen[i]) && Values.compare(values, i, ofFolder, 0) != 0)
                .mapToObj(i -> Vectors.repeat(values, i, count))
                .findFirst()
                .orElseGet(() -> Vectors.repeat(ofFolder, 0, count));
    }

    /** Spark leaves a folder's key out of the records. */
    private Vector folderValue(Layout.Field field, String spelled) {
        String sql = FolderKeys.valueOf(pin.file().path(), field.name(), spelled, field.type());
        try (BatchStream value = queries.query("SELECT " + sql, List.of(field.type()))) {
            return Objects.requireNonNull(value.next()).vector(0);
        }
    }

    private Vector stored(int position, int[] chosen, int count) {
        boolean isAll = count == records.rows();
        if (fields.get(position).type().kind() == Type.Kind.VARCHAR) {
            Spans all = records.column(position);
            return converters
                    .get(position)
                    .read(records.text(), isAll ? all : all.at(chosen, count), count, (_, _, _) -> {});
        }
        Vector all = Objects.requireNonNull(converted[position]);
        return isAll ? all : Vectors.gather(all, chosen, count);
    }

    private void fail(BadRecord record) {
        try (TextFile.Lines lines = file.lines((byte) '\n')) {
            throw new ReckonException(DATA, "line " + lines.at(record.offset()) + ": " + record.cause() + ".");
        }
    }

    @Override
    public void close() {
        text.close();
    }
}
