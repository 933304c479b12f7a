package reckon.sql.apart;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Ends its own process once that has taken more than it may. The status says what. */
final class Watchdog {
    /** As the JVM's own, once its heap is full. */
    static final int OUT_OF_MEMORY = 3;

    static final int OUT_OF_TIME = 4;
    static final int RESULT_TOO_LARGE = 5;

    private static final long LOOK_MILLIS = 20;

    private @Nullable Allowance allowance;
    private long bytesBefore;
    private Duration timeBefore = Duration.ZERO;

    Watchdog() {
        Thread.ofPlatform().name("watchdog").daemon().start(this::watch);
    }

    synchronized void begin(Allowance given) {
        allowance = given;
        bytesBefore = residentBytes(ProcessHandle.current());
        beginStatement();
        notifyAll();
    }

    synchronized void beginStatement() {
        timeBefore = processorTime();
    }

    synchronized void end() {
        allowance = null;
    }

    private synchronized void watch() {
        try {
            while (true) {
                wait(allowance == null ? 0 : LOOK_MILLIS);
                if (allowance == null) {
                    continue;
                }
                if (residentBytes(ProcessHandle.current()) - bytesBefore > allowance.memoryBytes()) {
                    exit(OUT_OF_MEMORY);
                }
                if (processorTime().minus(timeBefore).toSeconds() >= allowance.statementSeconds()) {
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

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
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
