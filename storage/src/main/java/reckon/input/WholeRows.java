package reckon.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.parquet.MalformedParquetException;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec.Format;
import reckon.plan.Type;
import reckon.plan.night.RowSample;
import reckon.plan.night.Sketch;

/**
 * Hashes the passing rows of splits with every column that their files store, so that no edit of the SQL changes the
 * hashes. It also samples the columns that could be ids or times, whether or not the pipeline reads them.
 */
final class WholeRows {
    private static final int DATE_CHARACTERS = "2027-01-04".length();

    private final SmallestHashes rows;
    private final SmallestHashes lookedUp;
    private final Predicate<String> isKey;
    private final Map<String, Type> single;
    private final Function<String, SmallestHashes> sketches;

    /** Goes over a split, and gives these columns of its passing rows. */
    interface Pass {
        void read(List<StoredColumn> columns, Consumer<Batch> take);
    }

    /**
     * @param lookedUp gets the hashes of the columns that are keys
     * @param single the types of the columns that are sampled on their own, by {@link Layout#keyOf key}
     * @param sketches of those, by {@link SampledColumns#nameOf name}
     */
    WholeRows(
            SmallestHashes rows,
            SmallestHashes lookedUp,
            Predicate<String> isKey,
            Map<String, Type> single,
            Function<String, SmallestHashes> sketches) {
        this.rows = rows;
        this.lookedUp = lookedUp;
        this.isKey = isKey;
        this.single = single;
        this.sketches = sketches;
    }

    Sketch rows() {
        return rows.sketch();
    }

    @Nullable
    Sketch keysIfAny() {
        Sketch sketch = lookedUp.sketch();
        return sketch.hashes().isEmpty() && !lookedUp.isGivenUp() ? null : sketch;
    }

    /**
     * Only a column that the pipeline reads may fail the run. If another cannot be decoded, its sample and that of whole
     * rows are unknown, and the rest are still taken.
     *
     * @param keys the values that the split's folders add to each row, one row each
     */
    void sample(Pin pin, List<Vector> keys, Pass pass) {
        boolean text = pin.format() == Format.CSV;
        List<Layout.Field> fields = pin.layout().fields();
        List<StoredColumn> columns = IntStream.range(0, fields.size())
                .mapToObj(position -> new StoredColumn(
                        position,
                        fields.get(position).name(),
                        text ? Type.VARCHAR : fields.get(position).type()))
                .toList();
        if (!rows.isGivenUp() && succeeds(() -> pass.read(columns, batch -> addRows(columns, batch, keys, text)))) {
            return;
        }
        rows.giveUp();
        lookedUp.giveUp();
        for (StoredColumn column : columns) {
            sketchOf(column, text).filter(sketch -> !sketch.isGivenUp()).ifPresent(sketch -> {
                if (!succeeds(() ->
                        pass.read(List.of(column), batch -> addValues(column, batch.vector(0), batch.rows(), text)))) {
                    sketch.giveUp();
                }
            });
        }
    }

    private static boolean succeeds(Runnable reading) {
        try {
            reading.run();
            return true;
        } catch (MalformedParquetException damaged) {
            return false;
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            return false;
        }
    }

    private void addRows(List<StoredColumn> columns, Batch batch, List<Vector> keys, boolean text) {
        int count = batch.rows();
        List<Vector> vectors = new ArrayList<>();
        List<Vector> asked = new ArrayList<>();
        for (StoredColumn column : columns) {
            Vector values = batch.vector(column.position());
            addValues(column, values, count, text);
            vectors.add(text ? plainly(values, count) : values);
            if (isKey.test(column.name())) {
                asked.add(vectors.getLast());
            }
        }
        keys.forEach(key -> vectors.add(Vectors.repeat(key, 0, count)));
        rows.add(hashesOf(vectors, count));
        if (!asked.isEmpty()) {
            lookedUp.add(Hashes.ofRows(new Batch(count, asked)));
        }
    }

    private void addValues(StoredColumn column, Vector values, int count, boolean text) {
        sketchOf(column, text).ifPresent(sketch -> {
            Type type = Objects.requireNonNull(single.get(Layout.keyOf(column.name())));
            boolean digits = text && (SampledColumns.isInteger(type) || SampledColumns.isTime(type));
            var _ = sketch.addValues(digits ? digitsOf(plainly(values, count), count) : values, count);
        });
    }

    /** The times of CSV are sampled as they are written, so that no format or zone changes them. */
    private Optional<SmallestHashes> sketchOf(StoredColumn column, boolean text) {
        return Optional.ofNullable(single.get(Layout.keyOf(column.name())))
                .map(type -> text && SampledColumns.isTime(type)
                        ? SampledColumns.nameOf(column.name() + RowSample.AS_WRITTEN, type)
                        : SampledColumns.nameOf(
                                column.name(), text && SampledColumns.isInteger(type) ? type : column.type()))
                .map(sketches);
    }

    /** The number that the digits of each text spell. For an integer that is its value, as Parquet would have it. */
    private static Vector digitsOf(Vector.Bytes text, int rows) {
        long[] numbers = new long[rows];
        for (int row = 0; row < rows; row++) {
            int start = text.offsets()[row];
            for (int at = start; at < text.offsets()[row + 1]; at++) {
                int digit = text.data()[at] - '0';
                numbers[row] = digit < 0 || digit > 9 ? numbers[row] : 10 * numbers[row] + digit;
            }
            numbers[row] *= numbers[row] != 0 && text.data()[start] == '-' ? -1 : 1;
        }
        return new Vector.Longs(numbers, text.nulls());
    }

    /** A sum, so that neither the order nor the names of the columns matter. */
    private static long[] hashesOf(List<Vector> columns, int rows) {
        long[] sums = new long[rows];
        for (Vector column : columns) {
            long[] hashes = Hashes.ofRows(new Batch(rows, List.of(column)));
            Arrays.setAll(sums, row -> sums[row] + hashes[row]);
        }
        return sums;
    }

    /** A tool that sorts or splits CSV may write 10.50 as 10.5, and drop the T between a date and its time. */
    private static Vector.Bytes plainly(Vector values, int rows) {
        Vector.Bytes text = (Vector.Bytes) Vectors.plain(values, rows);
        byte[] data = new byte[text.offsets()[rows] - text.offsets()[0]];
        int[] offsets = new int[rows + 1];
        for (int row = 0; row < rows; row++) {
            int start = text.offsets()[row];
            int length = withoutZeros(text.data(), start, text.offsets()[row + 1]) - start;
            System.arraycopy(text.data(), start, data, offsets[row], length);
            if (length > DATE_CHARACTERS && data[offsets[row] + DATE_CHARACTERS] == 'T') {
                data[offsets[row] + DATE_CHARACTERS] = ' ';
            }
            offsets[row + 1] = offsets[row] + length;
        }
        return new Vector.Bytes(data, offsets, text.nulls());
    }

    /** Where a value ends without the last zeros of its fraction. */
    private static int withoutZeros(byte[] data, int start, int end) {
        int point = end - 1;
        while (point >= start && data[point] >= '0' && data[point] <= '9') {
            point--;
        }
        if (point < start || data[point] != '.') {
            return end;
        }
        int last = end - 1;
        while (data[last] == '0') {
            last--;
        }
        return last == point ? point : last + 1;
    }
}
