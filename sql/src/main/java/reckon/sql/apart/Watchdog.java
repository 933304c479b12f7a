package reckon.sql.apart;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Ends its own process once that has taken more than it may. The status says what. */
final class Watchdog {
    /** As the JVM's own, once its heap is full. */
    static final int OUT_OF_MEMORY = 3;

    static final int OUT_OF_TIME = 4;
    static final int RESULT_TOO_LARGE = 5;

    private static final long LOOK_MILLIS = 20;
    private static final long GARBAGE_BYTES = 128L << 20;

    /** A whole pipeline may take so many times what one statement may. */
    private static final int STATEMENTS_IN_MEMORY = 2;

    /** Other threads collect garbage and work for other statements, so their time counts only beyond this multiple. */
    private static final int TIMES_IN_ALL_THREADS = 8;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private @Nullable Allowance allowance;
    private long binderId;
    private long jobBytes;
    private long liveBytes;
    private Use statement = new Use(0, 0, 0);

    private record Use(long bytes, long binderNanos, long processNanos) {}

    Watchdog() {
        Thread.ofPlatform().name("watchdog").daemon().start(this::watch);
    }

    synchronized void begin(Allowance given) {
        allowance = given;
        beginStatement();
        jobBytes = statement.bytes();
        notifyAll();
    }

    /** On the thread that binds it. */
    synchronized void beginStatement() {
        binderId = Thread.currentThread().threadId();
        collectGarbage();
        statement = use();
    }

    /** The collector would rather let the heap grow, and the pipeline would be judged by its garbage. */
    private void collectGarbage() {
        if (heapBytes() > 2 * liveBytes + GARBAGE_BYTES) {
            System.gc();
            liveBytes = heapBytes();
        }
    }

    private static long heapBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private Use use() {
        return new Use(
                residentBytes(ProcessHandle.current()),
                threads.getThreadCpuTime(binderId),
                processorTime().toNanos());
    }

    synchronized void end() {
        allowance = null;
    }

    private synchronized void watch() {
        long lookedNanos = 0;
        try {
            while (true) {
                wait(allowance == null ? 0 : LOOK_MILLIS);
                if (allowance == null) {
                    continue;
                }
                // Looks took a seventh of a busy binder's time, and a process that hardly gets the processor grows
                // little.
                long usedNanos = processorTime().toNanos() - lookedNanos;
                if (usedNanos < TimeUnit.MILLISECONDS.toNanos(LOOK_MILLIS)) {
                    continue;
                }
                Use now = use();
                lookedNanos = now.processNanos();
                if (now.bytes() - statement.bytes() > allowance.memoryBytes()
                        || now.bytes() - jobBytes > STATEMENTS_IN_MEMORY * allowance.memoryBytes()) {
                    exit(OUT_OF_MEMORY);
                }
                long mostNanos = TimeUnit.SECONDS.toNanos(allowance.statementSeconds());
                if (now.binderNanos() - statement.binderNanos() > mostNanos
                        || now.processNanos() - statement.processNanos() > TIMES_IN_ALL_THREADS * mostNanos) {
                    exit(OUT_OF_TIME);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** At once. Even {@link Runtime#halt} runs DuckDB's destructors, under which its threads crash. */
    @SuppressWarnings("restricted")
    static void exit(int status) {
        try {
            Linker linker = Linker.nativeLinker();
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("_exit"),
                            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
                    .invokeExact(status);
        } catch (Throwable _) {
            Runtime.getRuntime().halt(status);
        }
    }

    private Duration processorTime() {
        return Duration.ofNanos(Math.max(0, system.getProcessCpuTime()));
    }

    /** Zero if it has ended, or the system is not Linux. */
    static long residentBytes(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), StandardCharsets.ISO_8859_1)
                    .stream()
                    .filter(line -> line.startsWith("VmRSS:") || line.startsWith("VmSwap:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
