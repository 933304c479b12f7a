package reckon.parquet;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import java.util.Arrays;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Decides whether Snappy may be decoded with vectors, which lose on a processor that cannot shuffle a wide one's bytes. */
public final class SnappyTrial {
    private static final int PAGE_BUFFER_BYTES = 96 << 10;
    private static final VectorTrial TRIAL = new VectorTrial("Snappy is decoded", length -> {
        byte[] stored = madeUpPage(length);
        byte[] page = new byte[PAGE_BUFFER_BYTES];
        SnappyMoves byLists = SnappyMoves.forThisProcessor();
        SnappyMoves bySteps = SnappyMoves.forThisProcessor();
        bySteps.choice(false).record(false);
        bySteps.choice(true).record(false);
        return vectors -> {
            // Both loops of steps together are the mark, since SnappyChoice makes the close decisions.
            SnappyMoves moves = vectors ? byLists : bySteps;
            var _ = Snappy.decompress(new ByteCursor(stored, 0, stored.length), page, 0, length, false, moves);
            if (!vectors) {
                var _ = Snappy.decompress(new ByteCursor(stored, 0, stored.length), page, 0, length, true, moves);
            }
        };
    });

    /** A smaller page does not pay for the lists. */
    private static final int LEAST_PAGE_BYTES = 1 << 10;

    private SnappyTrial() {}

    /** For a page of so many bytes that is about to be decoded. */
    static boolean favoursVectors(int storedBytes) {
        return TRIAL.isWon() && storedBytes >= LEAST_PAGE_BYTES;
    }

    /** Returns false if it was stopped first. */
    public static boolean run(BooleanSupplier stopped) {
        return TRIAL.run(stopped);
    }

    /** Numbers of a few bytes, some of which repeat. */
    private static byte[] madeUpPage(int length) {
        Random random = new Random(1);
        byte[] plain = new byte[length];
        for (int at = 0; at < length; at += Long.BYTES) {
            ByteCursor.putLong(plain, at, random.nextLong(random.nextInt(4) == 0 ? 50 : 1L << 36));
        }
        SnappyJavaCompressor compressor = new SnappyJavaCompressor();
        byte[] stored = new byte[compressor.maxCompressedLength(length)];
        return Arrays.copyOf(stored, compressor.compress(plain, 0, length, stored, 0, stored.length));
    }
}
