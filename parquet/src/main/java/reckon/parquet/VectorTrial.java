package reckon.parquet;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether some work is done with the {@link VectorApi}. That is hundreds of times slower until it is compiled,
 * and on some processors stays slower. So both ways race on made-up input, which gets them compiled, and the process
 * changes over once vectors win. That takes up to a second of processor time, so it is not done beside a task.
 */
public final class VectorTrial {
    private static final Logger LOG = LoggerFactory.getLogger(VectorTrial.class);
    private static final int BYTES = 48 << 10;
    /** The compiler counts calls, and each byte costs a microsecond until it has done its work. */
    private static final int FEW_BYTES = 384;

    private static final Duration COMPILED_SMALL_CALL = Duration.ofNanos(20_000);
    private static final int CALLS_BETWEEN_PAUSES = 16;
    private static final Duration PAUSE = Duration.ofMillis(2);
    private static final int MOST_SMALL_CALLS = 20_000;
    /** The scalar loops need some to be compiled too. */
    private static final int LEAST_ROUNDS = 30;

    private static final int MOST_ROUNDS = 300;
    /** One could be luck, when the other way was interrupted. */
    private static final int WINS_IN_A_ROW = 5;

    /** The work on one input, in either way. */
    public interface Work {
        void run(boolean vectors);
    }

    private final String name;
    private final IntFunction<Work> madeUp;
    private volatile boolean won;

    /** @param madeUp gives work on so many bytes */
    public VectorTrial(String name, IntFunction<Work> madeUp) {
        this.name = name;
        this.madeUp = madeUp;
    }

    public boolean isWon() {
        return won;
    }

    /** Returns false if it was stopped first. */
    public boolean run(BooleanSupplier stopped) {
        if (won || !VectorApi.load()) {
            return true;
        }
        Work small = madeUp.apply(FEW_BYTES);
        for (int call = 1; call < MOST_SMALL_CALLS && !stopped.getAsBoolean(); call++) {
            if (time(small, true) < COMPILED_SMALL_CALL.toNanos()) {
                return race(madeUp.apply(BYTES), stopped);
            }
            if (call % CALLS_BETWEEN_PAUSES == 0) {
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
        return !stopped.getAsBoolean();
    }

    private boolean race(Work work, BooleanSupplier stopped) {
        for (int round = 0, wins = 0; round < MOST_ROUNDS && !won; round++) {
            if (stopped.getAsBoolean()) {
                return false;
            }
            wins = time(work, true) < time(work, false) ? wins + 1 : 0;
            if (wins >= WINS_IN_A_ROW && round >= LEAST_ROUNDS) {
                won = true;
                LOG.info("{} with vectors, which proved faster in round {}", name, round);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        return true;
    }

    private static long time(Work work, boolean vectors) {
        long start = System.nanoTime();
        work.run(vectors);
        return System.nanoTime() - start;
    }
}
