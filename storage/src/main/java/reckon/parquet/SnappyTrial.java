package reckon.parquet;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether Snappy is decoded with vectors. They are hundreds of times slower until they are compiled, and stay
 * slower on a processor that cannot shuffle a wide vector's bytes at once. So both ways race on a made-up page, which
 * gets them compiled, and the process changes over once vectors win. That takes seconds of processor time, so only
 * an idle worker does it.
 */
public final class SnappyTrial {
    private static final Logger LOG = LoggerFactory.getLogger(SnappyTrial.class);
    /** A smaller page does not pay for the lists. */
    private static final int LEAST_PAGE_BYTES = 16 << 10;

    private static final int PAGE_BYTES = 48 << 10;
    private static final int ROUNDS = 600;
    private static final Duration PAUSE = Duration.ofMillis(20);
    /** One could be luck, when the other way was interrupted. */
    private static final int WINS_IN_A_ROW = 5;

    private static volatile boolean won;

    private SnappyTrial() {}

    /** For a page of so many bytes that is about to be decoded. */
    static boolean favoursVectors(int storedBytes) {
        return won && storedBytes >= LEAST_PAGE_BYTES;
    }

    /** Takes up to a quarter of a minute, mostly in pauses for the compiler. Returns false if it was stopped first. */
    public static boolean run(BooleanSupplier stopped) {
        if (won || !VectorApi.load()) {
            return true;
        }
        byte[] stored = madeUpPage();
        byte[] page = new byte[2 * PAGE_BYTES];
        for (int round = 0, wins = 0; round < ROUNDS && !won; round++) {
            if (stopped.getAsBoolean()) {
                return false;
            }
            wins = time(stored, page, true) < time(stored, page, false) ? wins + 1 : 0;
            if (wins == WINS_IN_A_ROW) {
                won = true;
                LOG.info("Snappy is decoded with vectors, which proved faster in round {}", round);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        return true;
    }

    private static long time(byte[] stored, byte[] page, boolean vectors) {
        long start = System.nanoTime();
        var _ = Snappy.decompress(new ByteCursor(stored, 0, stored.length), page, 0, PAGE_BYTES, true, vectors);
        return System.nanoTime() - start;
    }

    /** Numbers of a few bytes, some of which repeat. */
    private static byte[] madeUpPage() {
        Random random = new Random(1);
        byte[] plain = new byte[PAGE_BYTES];
        for (int at = 0; at < PAGE_BYTES; at += Long.BYTES) {
            ByteCursor.putLong(plain, at, random.nextLong(random.nextInt(4) == 0 ? 50 : 1L << 36));
        }
        SnappyJavaCompressor compressor = new SnappyJavaCompressor();
        byte[] stored = new byte[compressor.maxCompressedLength(PAGE_BYTES)];
        return Arrays.copyOf(stored, compressor.compress(plain, 0, PAGE_BYTES, stored, 0, stored.length));
    }
}
