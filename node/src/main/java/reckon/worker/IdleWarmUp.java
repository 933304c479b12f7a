package reckon.worker;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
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
import reckon.api.Https;
import reckon.input.csv.ByteMasks;
import reckon.net.Credentials;
import reckon.parquet.SnappyTrial;
import reckon.peers.Role;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;
import reckon.task.Kernel;

/**
 * Has the JVM load and compile what runs use, while a new worker waits for its first. All but a few short steps wait
 * until the machine is quiet. A low priority would not do: the compiler's threads do half of the work, and a process may
 * not raise theirs again.
 */
final class IdleWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(IdleWarmUp.class);
    private static final int TRAFFIC_ROUNDS = 12;
    private static final int PLAYED_ROUNDS = 21;
    /** For a worker that cannot play whole runs. The others take only the first, which is quick to start. */
    private static final int KERNEL_ROUNDS = 16;

    /**
     * Each gets some vector code compiled, and has the process change over to it if it proves faster. No run does
     * this work, so they are not given up when one comes.
     */
    private static final List<Step> TRIALS = List.of(Step.trial(SnappyTrial::run), Step.trial(ByteMasks.TRIAL::run));

    /** A smaller worker scans too little to repay them. */
    static final long LEAST_HEAP_FOR_TRIALS = 1L << 30;

    /** Such a worker has cores to spare for its first steps, so it takes them beside its first run. */
    private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 4
            && Runtime.getRuntime().maxMemory() > 4L << 30;

    private static final double QUIET_LOAD = 0.5;
    /** A cluster that was started for one run has its tasks by then. */
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);

    private static final Duration LONGEST_START = Duration.ofSeconds(10);
    private static final Duration LOOK = Duration.ofMillis(200);
    private static final Duration TRIAL = Duration.ofMillis(5);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

    /**
     * @param action is given a test of whether to give way, and returns false if it is to be taken up in the next lull
     * @param endsWithFirstWork whether a real run warms the same code
     */
    record Step(Predicate<BooleanSupplier> action, boolean endsWithFirstWork) {
        static Step round(Consumer<BooleanSupplier> round) {
            return new Step(
                    interrupted -> {
                        round.accept(interrupted);
                        return true;
                    },
                    true);
        }

        static Step trial(Predicate<BooleanSupplier> trial) {
            return new Step(trial, false);
        }
    }

    private final AtomicLong workBegun = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private final BooleanSupplier quiet;
    private final Duration firstPause;
    private volatile boolean tried;
    private volatile boolean started;
    private volatile boolean closed;

    IdleWarmUp(BooleanSupplier quiet, Duration firstPause) {
        this.quiet = quiet;
        this.firstPause = firstPause;
    }

    /**
     * @param traffic sends a round of messages, unless it is told that the warm-up has stopped
     * @param store rehearses requests to the store
     */
    static IdleWarmUp start(
            Kernel kernel, PlayedRuns runs, Consumer<BooleanSupplier> traffic, Consumer<BooleanSupplier> store) {
        IdleWarmUp warmUp = new IdleWarmUp(IdleWarmUp::isQuiet, FIRST_PAUSE);

        List<Step> steps = new ArrayList<>();
        if (HAS_SPARE_CORES) {
            steps.add(Step.round(stopped -> warmUp.besideARun(kernel, () -> store.accept(stopped))));
        } else {
            if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_FOR_TRIALS) {
                steps.addAll(TRIALS);
            }
            steps.add(Step.round(_ -> kernel.warmUp(0)));
        }
        int atOnce = steps.size();
        if (!HAS_SPARE_CORES) {
            steps.add(Step.round(store));
        }
        if (runs.fits()) {
            IntStream.range(0, PLAYED_ROUNDS).forEach(round -> steps.add(Step.round(stop -> runs.play(round, stop))));
            steps.addAll(Collections.nCopies(TRAFFIC_ROUNDS, Step.round(traffic)));
        } else {
            IntStream.range(1, KERNEL_ROUNDS).forEach(round -> steps.add(Step.round(_ -> kernel.warmUp(round))));
        }
        // Else the first run would stop to collect what the warm-up left.
        steps.add(Step.round(_ -> System.gc()));
        thread(() -> {
            try (runs) {
                warmUp.run(steps, atOnce);
            }
        });
        return warmUp;
    }

    private static void thread(Runnable work) {
        Thread.ofPlatform()
                .name("warm-up")
                .stackSize(Kernel.STACK_BYTES)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> LOG.warn("The warm-up failed", failure))
                .start(work);
    }

    /**
     * The trials give way to no run, and so no run waits for them. They come first and alone, since vectors lose while their code
     * waits behind other code for the compiler. One that has lost all the same gets a second try.
     */
    private void besideARun(Kernel kernel, Runnable store) {
        runTrials();
        thread(store);
        kernel.warmUp(0);
        thread(() -> {
            LockSupport.parkNanos(firstPause.toNanos());
            runTrials();
        });
    }

    private void runTrials() {
        for (Step trial : TRIALS) {
            var _ = trial.action().test(() -> closed);
        }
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

    static void warmStore(Credentials credentials, BooleanSupplier stopped) {
        if (S3Settings.from(System.getenv()).namesStore()) {
            S3Store.shared().warmUp(() -> Https.of(credentials, Role.WORKER), stopped);
        }
    }

    /** Whether the steps that are taken at once are over, or have taken too long. A run waits only for the trials. */
    boolean hasStarted(boolean isRunWaiting) {
        return started || (isRunWaiting && tried) || System.nanoTime() - startNanos > LONGEST_START.toNanos();
    }

    void onWork() {
        workBegun.incrementAndGet();
    }

    void close() {
        closed = true;
        onWork();
    }

    /** @param atOnce so many steps wait for no lull, unless work comes first */
    void run(List<Step> steps, int atOnce) {
        Deque<Step> left = new ArrayDeque<>(steps);
        BooleanSupplier hasWorked = () -> workBegun.get() != 0;
        for (Step step : steps.subList(0, atOnce)) {
            tried = step.endsWithFirstWork();
            if (!hasWorked.getAsBoolean() && step.action().test(hasWorked)) {
                left.remove(step);
            }
        }
        started = true;
        long settled = -1;
        while (!left.isEmpty() && !closed) {
            long begun = workBegun.get();
            BooleanSupplier interrupted = () -> workBegun.get() != begun;
            if (begun != settled) {
                left.removeIf(step -> begun > 0 && step.endsWithFirstWork());
                settled = begun;
                LockSupport.parkNanos(left.isEmpty() ? 0 : firstPause.toNanos());
            } else if (awaitQuiet(interrupted) && left.getFirst().action().test(interrupted)) {
                left.removeFirst();
            }
        }
        if (!hasWorked.getAsBoolean()) {
            LOG.info("Warmed up after {} s", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
        }
    }

    /** The pauses are random and grow, so that a machine's workers do not all take the same lull. */
    private boolean awaitQuiet(BooleanSupplier interrupted) {
        long mostNanos = LOOK.toNanos();
        while (!interrupted.getAsBoolean()) {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(mostNanos));
            if (quiet.getAsBoolean()) {
                return !interrupted.getAsBoolean();
            }
            mostNanos = Math.min(2 * mostNanos, LONGEST_PAUSE.toNanos());
        }
        return false;
    }
}
