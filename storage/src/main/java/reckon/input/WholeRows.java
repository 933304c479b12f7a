package reckon.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.parquet.MalformedParquetException;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec.Format;
import reckon.plan.Type;

/** Hashes a split's rows with every column that its file stores, so that no edit of the SQL changes the hashes. */
final class WholeRows {
    private static final int WINDOW_ROWS = 4_096;
    private static final int DATE_CHARACTERS = "2027-01-04".length();

    private WholeRows() {}

    /**
     * @param keys the values that the split's folders add to each row, one row each
     * @param open reads these columns of the split
     */
    static void sample(Pin pin, List<Vector> keys, Function<List<StoredColumn>, FileRows> open, SmallestHashes into) {
        boolean text = pin.format() == Format.CSV;
        List<Layout.Field> fields = pin.layout().fields();
        List<StoredColumn> columns = IntStream.range(0, fields.size())
                .mapToObj(position -> new StoredColumn(
                        position,
                        fields.get(position).name(),
                        text ? Type.VARCHAR : fields.get(position).type()))
                .toList();
        try (FileRows rows = open.apply(columns)) {
            for (int count = rows.advance(WINDOW_ROWS); count > 0; count = rows.advance(WINDOW_ROWS)) {
                int[] all = IntStream.range(0, count).toArray();
                List<Vector> vectors = new ArrayList<>();
                for (int column = 0; column < columns.size(); column++) {
                    Vector values = rows.read(column, all, count);
                    vectors.add(text ? plainly(values, count) : values);
                }
                keys.forEach(key -> vectors.add(Vectors.repeat(key, 0, all.length)));
                into.add(hashesOf(vectors, count));
            }
        } catch (MalformedParquetException damaged) {
            // Only a column that the pipeline reads may fail the run. The rest of this split goes unsampled.
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
        }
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
