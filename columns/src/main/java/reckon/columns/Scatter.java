package reckon.columns;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Bytes;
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
        if (pieces.stream().allMatch(piece -> piece.vector() instanceof Bytes)) {
            return strings(pieces);
        }
        if (!(pieces.getFirst().vector() instanceof Longs)) {
            return Vectors.gather(Concatenation.of(pieces), origins, origins.length);
        }
        for (int i = 0; i < pieces.size(); i++) {
            move(((Longs) pieces.get(i).vector()).values(), destinations.get(i), numbers);
        }
        return new Longs(numbers, nulls(pieces));
    }

    /** They are read in their order and written to each partition's, so that neither side waits for memory. */
    private Bytes strings(List<Piece> pieces) {
        int[] offsets = new int[origins.length + 1];
        for (int i = 0; i < pieces.size(); i++) {
            moveLengths(((Bytes) pieces.get(i).vector()).offsets(), destinations.get(i), offsets);
        }
        byte[] data = new byte[Vectors.arrayLength(addUp(offsets))];
        for (int i = 0; i < pieces.size(); i++) {
            moveStrings((Bytes) pieces.get(i).vector(), destinations.get(i), data, offsets);
        }
        return new Bytes(data, offsets, nulls(pieces));
    }

    private boolean @Nullable [] nulls(List<Piece> pieces) {
        return Vectors.gather(Concatenation.joinNulls(pieces, origins.length), origins, origins.length);
    }

    private static void moveLengths(int[] offsets, int[] destinations, int[] target) {
        for (int i = 0; i < destinations.length; i++) {
            target[destinations[i] + 1] = offsets[i + 1] - offsets[i];
        }
    }

    private static long addUp(int[] lengths) {
        long sum = 0;
        for (int i = 0; i < lengths.length; i++) {
            sum += lengths[i];
            lengths[i] = (int) sum;
        }
        return sum;
    }

    private static void moveStrings(Bytes source, int[] destinations, byte[] target, int[] targetOffsets) {
        byte[] data = source.data();
        int[] offsets = source.offsets();
        for (int i = 0; i < destinations.length; i++) {
            int from = offsets[i];
            int length = offsets[i + 1] - from;
            int to = targetOffsets[destinations[i]];
            if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
                Memory.putLong(target, to, Memory.getLong(data, from));
                Memory.putLong(target, to + length - Long.BYTES, Memory.getLong(data, from + length - Long.BYTES));
            } else {
                System.arraycopy(data, from, target, to, length);
            }
        }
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
