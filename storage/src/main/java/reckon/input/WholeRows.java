package reckon.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.parquet.MalformedParquetException;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec.Format;
import reckon.plan.Type;
import reckon.plan.night.Sketch;

/**
 * Hashes splits' rows with every column that their files store, so that no edit of the SQL changes the hashes.
 *
 * @param lookedUp gets the hashes of the columns that are keys
 */
record WholeRows(SmallestHashes rows, SmallestHashes lookedUp, Predicate<String> isKey) {
    private static final int WINDOW_ROWS = 4_096;
    private static final int DATE_CHARACTERS = "2027-01-04".length();

    @Nullable
    Sketch keysIfAny() {
        Sketch sketch = lookedUp.sketch();
        return sketch.hashes().isEmpty() && !sketch.equals(Sketch.UNKNOWN) ? null : sketch;
    }

    /**
     * @param keys the values that the split's folders add to each row, one row each
     * @param open reads these columns of the split
     */
    void sample(Pin pin, List<Vector> keys, Function<List<StoredColumn>, FileRows> open) {
        boolean text = pin.format() == Format.CSV;
        List<Layout.Field> fields = pin.layout().fields();
        List<StoredColumn> columns = IntStream.range(0, fields.size())
                .mapToObj(position -> new StoredColumn(
                        position,
                        fields.get(position).name(),
                        text ? Type.VARCHAR : fields.get(position).type()))
                .toList();
        List<Integer> keyColumns = columns.stream()
                .filter(column -> isKey.test(column.name()))
                .map(StoredColumn::position)
                .toList();
        try (FileRows stored = open.apply(columns)) {
            for (int count = stored.advance(WINDOW_ROWS); count > 0; count = stored.advance(WINDOW_ROWS)) {
                int[] all = IntStream.range(0, count).toArray();
                List<Vector> vectors = new ArrayList<>();
                for (int column = 0; column < columns.size(); column++) {
                    Vector values = stored.read(column, all, count);
                    vectors.add(text ? plainly(values, count) : values);
                }
                keys.forEach(key -> vectors.add(Vectors.repeat(key, 0, all.length)));
                rows.add(hashesOf(vectors, count));
                if (!keyColumns.isEmpty()) {
                    lookedUp.add(Hashes.ofRows(new Batch(count, Lists.map(keyColumns, vectors::get))));
                }
            }
        } catch (MalformedParquetException damaged) {
            giveUp();
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            giveUp();
        }
    }

    /** Only a column that the pipeline reads may fail the run. */
    private void giveUp() {
        rows.giveUp();
        lookedUp.giveUp();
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
    private static Vector plainly(Vector values, int rows) {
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
