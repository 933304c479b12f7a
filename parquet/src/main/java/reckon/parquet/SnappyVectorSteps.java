package reckon.parquet;

import static jdk.incubator.vector.ByteVector.SPECIES_128;
import static reckon.parquet.ByteCursor.longAt;
import static reckon.parquet.SnappySteps.bytesOfLiteral;
import static reckon.parquet.SnappySteps.distanceOf;
import static reckon.parquet.SnappySteps.lengthOf;
import static reckon.parquet.SnappySteps.literalOf;

import jdk.incubator.vector.ByteVector;

/** {@link SnappySteps} with fewer loads, stores and checks. It can only be used once the {@link VectorApi} is loaded. */
final class SnappyVectorSteps {
    private SnappyVectorSteps() {}

    static long text(byte[] in, int from, byte[] out, int written, int outputStart, int steps) {
        int read = from;
        int write = written;
        for (int step = steps; step > 0; step--) {
            int first = in[read] & 0xff;
            ByteVector.fromArray(SPECIES_128, in, read + 1).intoArray(out, write);
            write += literalOf(first);
            read += bytesOfLiteral(first);
            int copy = (int) longAt(in, read);
            int distance = distanceOf(copy);
            int length = lengthOf(copy);
            int source = write - distance;
            if (distance < length || source < outputStart) {
                break;
            }
            ByteVector.fromArray(SPECIES_128, out, source).intoArray(out, write);
            write += length;
            read += (copy & 3) + 1;
        }
        return ((long) read << 32) | write;
    }

    static long numbers(byte[] in, int from, byte[] out, int written, int outputStart, int steps) {
        int read = from;
        int write = written;
        for (int step = steps; step > 0; step--) {
            long first = longAt(in, read);
            ByteVector.fromArray(SPECIES_128, in, read + 1).intoArray(out, write);
            write += literalOf((int) first);
            read += bytesOfLiteral((int) first);
            int copy = (first & SnappySteps.NOT_IN_SHORTEST) == 0
                    ? (int) (first >>> 16 >>> (2 * (int) first))
                    : (int) longAt(in, read);
            int distance = distanceOf(copy);
            int length = lengthOf(copy);
            int source = write - distance;
            if (distance < length || source < outputStart) {
                break;
            }
            ByteVector.fromArray(SPECIES_128, out, source).intoArray(out, write);
            write += length;
            read += (copy & 3) + 1;
        }
        return ((long) read << 32) | write;
    }
}
