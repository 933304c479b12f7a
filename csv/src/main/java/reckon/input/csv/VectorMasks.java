package reckon.input.csv;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** The inner loop of {@link ByteMasks}, for vectors of any width. It needs the {@link reckon.parquet.VectorApi} loaded. */
final class VectorMasks {
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;

    private static final int LANES = BYTES.length();

    private VectorMasks() {}

    static void mark(byte[] text, int first, int count, ByteMasks.Range range, long[] masks) {
        // This moves the range to the lowest bytes, so that one comparison does.
        byte shift = (byte) (Byte.MIN_VALUE - range.low());
        byte beyond = (byte) (range.high() + 1 + shift);
        for (int i = first; i < first + count; i++) {
            long mask = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LANES) {
                mask |= ByteVector.fromArray(BYTES, text, i * Long.SIZE + lane)
                                .add(shift)
                                .lt(beyond)
                                .toLong()
                        << lane;
            }
            masks[i] = mask;
        }
    }
}
