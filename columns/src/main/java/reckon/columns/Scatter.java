package reckon.columns;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Longs;

/** Orders the rows of a {@link BatchBuffer} by partition, with a counting sort. */
final class Scatter {
    static final int BYTES_PER_ROW = 2 * Integer.BYTES + Long.BYTES;

    private final int[] starts;
    private final List<int[]> destinations;
    private final int[] origins;
    private final long[] numbers;

    /** @param partitions of the rows of each batch; they are overwritten */
    Scatter(List<int[]> partitions, int partitionCount) {
        starts = new int[partitionCount + 1];
        partitions.forEach(this::count);
        for (int partition = 0; partition < partitionCount; partition++) {
            starts[partition + 1] += starts[partition];
        }
        origins = new int[starts[partitionCount]];
        numbers = new long[origins.length];
        destinations = partitions;
        int[] next = Arrays.copyOf(starts, partitionCount);
        int firstRow = 0;
        for (int[] batch : partitions) {
            place(batch, firstRow, next);
            firstRow += batch.length;
        }
    }

    /** The first row of each partition, and then the count of rows. */
    int[] starts() {
        return starts;
    }

    /** Valid until the next call: all columns of numbers share one array, which stays in the cache. */
    Vector ordered(List<Piece> pieces) {
        if (!(pieces.getFirst().vector() instanceof Longs)) {
            return Vectors.gather(Concatenation.of(pieces), origins, origins.length);
        }
        for (int i = 0; i < pieces.size(); i++) {
            move(((Longs) pieces.get(i).vector()).values(), destinations.get(i), numbers);
        }
        boolean[] nulls = Concatenation.joinNulls(pieces, origins.length);
        return new Longs(numbers, Vectors.gather(nulls, origins, origins.length));
    }

    private void count(int[] partitions) {
        for (int partition : partitions) {
            starts[partition + 1]++;
        }
    }

    private void place(int[] partitions, int firstRow, int[] next) {
        for (int i = 0; i < partitions.length; i++) {
            partitions[i] = next[partitions[i]]++;
            origins[partitions[i]] = firstRow + i;
        }
    }

    private static void move(long[] source, int[] destinations, long[] target) {
        for (int i = 0; i < destinations.length; i++) {
            target[destinations[i]] = source[i];
        }
    }
}
