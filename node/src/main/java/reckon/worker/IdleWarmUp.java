package reckon.worker;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.parquet.SnappyTrial;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;
import reckon.task.Kernel;

/**
 * Has the JVM load and compile what runs use, while a new worker waits for its first. Every step but the first waits
 * until the machine is quiet. A low priority would not do: the compiler's threads do half of the work, and a process may
 * not raise theirs again.
 */
final class IdleWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(IdleWarmUp.class);
    private static final int TRAFFIC_ROUNDS = 4;
    private static final int PLAYED_ROUNDS = 9;
    /** For a worker that cannot play whole runs. The others take only the first, which is quick to start. */
    private static final int KERNEL_ROUNDS = 16;

    /** A smaller worker scans too little to repay the race of Snappy's decoders. */
    private static final long LEAST_HEAP_TO_RACE = 1L << 30;

    private static final double QUIET_LOAD = 0.5;
    /** A cluster that was started for one run has its tasks by then. */
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);

    private static final Duration LOOK = Duration.ofMillis(200);
    private static final Duration TRIAL = Duration.ofMillis(5);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofHours(6);

    private final CountDownLatch stopped = new CountDownLatch(1);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicLong stops = new AtomicLong();
    private final BooleanSupplier quiet;
    private final Duration firstPause;
    private boolean isRaceOver;

    IdleWarmUp(BooleanSupplier quiet, Duration firstPause) {
        this.quiet = quiet;
        this.firstPause = firstPause;
    }

    /** @param traffic sends a round of messages, unless it is told that the warm-up has stopped */
    static IdleWarmUp start(Kernel kernel, PlayedRuns runs, Consumer<BooleanSupplier> traffic) {
        IdleWarmUp warmUp = new IdleWarmUp(IdleWarmUp::isQuiet, FIRST_PAUSE);

        List<Runnable> steps = new ArrayList<>();
        Predicate<BooleanSupplier> race =
                Runtime.getRuntime().maxMemory() < LEAST_HEAP_TO_RACE ? _ -> true : SnappyTrial::run;
        steps.add(() -> kernel.warmUp(0));
        steps.add(IdleWarmUp::warmStore);
        steps.add(() -> warmUp.attempt(race, 0));
        if (runs.fits()) {
            IntStream.range(0, PLAYED_ROUNDS).forEach(round -> steps.add(() -> runs.play(round, warmUp::isStopped)));
            IntStream.range(0, TRAFFIC_ROUNDS).forEach(_ -> steps.add(() -> traffic.accept(warmUp::isStopped)));
        } else {
            IntStream.range(1, KERNEL_ROUNDS).forEach(round -> steps.add(() -> kernel.warmUp(round)));
        }
        // Else the first run would stop to collect what the warm-up left.
        steps.add(System::gc);
        Thread.ofPlatform()
                .name("warm-up")
                .stackSize(Kernel.STACK_BYTES)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> LOG.warn("The warm-up failed", failure))
                .start(() -> {
                    try (runs) {
                        warmUp.run(steps);
                    }
                    warmUp.finishInLulls(race);
                });
        return warmUp;
    }

    private static boolean isQuiet() {
        var machine = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        // Each answer covers the time since the one before.
        var _ = machine.getCpuLoad();
        LockSupport.parkNanos(LOOK.toNanos());
        return machine.getCpuLoad() < QUIET_LOAD && getsWholeCore();
    }

    /** The machine's load does not show that workers are confined to a few busy cores. */
    @SuppressWarnings("ThreadPriorityCheck") // The point is to learn whether the scheduler has others waiting.
    private static boolean getsWholeCore() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long usedBefore = threads.getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < TRIAL.toNanos()) {
            Thread.yield();
        }
        return threads.getCurrentThreadCpuTime() - usedBefore > TRIAL.toNanos() / 2;
    }

    private static void warmStore() {
        if (S3Settings.from(System.getenv()).namesStore()) {
            S3Store.shared().warmUp();
        }
    }

    /** Called whenever work begins. The steps end for good, since the real run warms the rest. */
    void stop() {
        stops.incrementAndGet();
        stopped.countDown();
    }

    void close() {
        closed.countDown();
        stop();
    }

    /** @param race returns false if it gave way to work */
    private void attempt(Predicate<BooleanSupplier> race, long stopsBefore) {
        isRaceOver = race.test(() -> stops.get() != stopsBefore);
    }

    /** No run does the race's work, so one that gave way is taken up again whenever no work has begun for a while. */
    void finishInLulls(Predicate<BooleanSupplier> race) {
        for (long before = stops.get(); !isRaceOver && pause(closed, firstPause); before = stops.get()) {
            if (stops.get() == before && quiet.getAsBoolean()) {
                attempt(race, before);
            }
        }
    }

    private boolean isStopped() {
        return stopped.getCount() == 0;
    }

    void run(List<Runnable> steps) {
        long startNanos = System.nanoTime();
        steps.getFirst().run();
        if (!pause(stopped, firstPause)) {
            return;
        }
        for (Runnable step : steps.subList(1, steps.size())) {
            if (!awaitQuiet(startNanos + PATIENCE.toNanos())) {
                return;
            }
            step.run();
        }
        LOG.info("Warmed up after {} s", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    }

    /** The pauses are random and grow, so that a machine's workers do not all take the same lull. */
    private boolean awaitQuiet(long deadlineNanos) {
        long mostMillis = LOOK.toMillis();
        while (System.nanoTime() - deadlineNanos < 0
                && pause(stopped, Duration.ofMillis(ThreadLocalRandom.current().nextLong(mostMillis)))) {
            if (quiet.getAsBoolean()) {
                return !isStopped();
            }
            mostMillis = Math.min(2 * mostMillis, LONGEST_PAUSE.toMillis());
        }
        return false;
    }

    /** Returns whether to go on. */
    private static boolean pause(CountDownLatch end, Duration time) {
        try {
            return !end.await(time.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
