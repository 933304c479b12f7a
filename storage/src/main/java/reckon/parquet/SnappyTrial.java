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
 * gets them compiled, and the process changes over once vectors win. That takes about a second of processor
 * time, so it is not done beside a task.
 */
public final class SnappyTrial {
    private static final Logger LOG = LoggerFactory.getLogger(SnappyTrial.class);
    /** A smaller page does not pay for the lists. */
    private static final int LEAST_PAGE_BYTES = 16 << 10;

    private static final int PAGE_BYTES = 48 << 10;
    /** The compiler counts calls, and each byte costs a microsecond until it has done its work. */
    private static final int SMALL_PAGE_BYTES = 384;

    private static final Duration COMPILED_SMALL_PAGE = Duration.ofNanos(20_000);
    private static final int CALLS_BETWEEN_PAUSES = 16;
    private static final Duration PAUSE = Duration.ofMillis(2);
    private static final int MOST_SMALL_CALLS = 20_000;
    /** The scalar loops need some to be compiled too. */
    private static final int LEAST_ROUNDS = 30;

    private static final int MOST_ROUNDS = 300;
    /** One could be luck, when the other way was interrupted. */
    private static final int WINS_IN_A_ROW = 5;

    private static volatile boolean won;

    private SnappyTrial() {}

    /** For a page of so many bytes that is about to be decoded. */
    static boolean favoursVectors(int storedBytes) {
        return won && storedBytes >= LEAST_PAGE_BYTES;
    }

    /** Returns false if it was stopped first. */
    public static boolean run(BooleanSupplier stopped) {
        if (won || !VectorApi.load()) {
            return true;
        }
        byte[] page = new byte[2 * PAGE_BYTES];
        byte[] small = madeUpPage(SMALL_PAGE_BYTES);
        for (int call = 1; call < MOST_SMALL_CALLS && !stopped.getAsBoolean(); call++) {
            if (time(small, page, SMALL_PAGE_BYTES, true) < COMPILED_SMALL_PAGE.toNanos()) {
                return race(madeUpPage(PAGE_BYTES), page, stopped);
            }
            if (call % CALLS_BETWEEN_PAUSES == 0) {
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
        return !stopped.getAsBoolean();
    }

    private static boolean race(byte[] stored, byte[] page, BooleanSupplier stopped) {
        for (int round = 0, wins = 0; round < MOST_ROUNDS && !won; round++) {
            if (stopped.getAsBoolean()) {
                return false;
            }
            wins = time(stored, page, PAGE_BYTES, true) < time(stored, page, PAGE_BYTES, false) ? wins + 1 : 0;
            if (wins >= WINS_IN_A_ROW && round >= LEAST_ROUNDS) {
                won = true;
                LOG.info("Snappy is decoded with vectors, which proved faster in round {}", round);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        return true;
    }

    private static long time(byte[] stored, byte[] page, int length, boolean vectors) {
        long start = System.nanoTime();
        var _ = Snappy.decompress(new ByteCursor(stored, 0, stored.length), page, 0, length, true, vectors);
        return System.nanoTime() - start;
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
