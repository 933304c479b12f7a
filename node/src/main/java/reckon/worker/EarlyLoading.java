package reckon.worker;

import java.util.List;
import org.slf4j.LoggerFactory;
import reckon.gate.GateMessage;
import reckon.input.Parallel;
import reckon.net.Transport;
import reckon.plan.Json;
import reckon.protocol.Packing;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;

/**
 * Loads side by side what a new worker would load in a row before it can join. A failure is left for the real use to meet. See
 * journal/serial-parts.md.
 */
public final class EarlyLoading {
    private static final int LEAST_CORES = 4;

    /** Small workers are many to a machine, and have no idle core. */
    private static final long LEAST_HEAP_BYTES = 1L << 30;

    private EarlyLoading() {}

    /** Returns at once. */
    public static void begin() {
        Runtime runtime = Runtime.getRuntime();
        if (runtime.availableProcessors() < LEAST_CORES || runtime.maxMemory() < LEAST_HEAP_BYTES) {
            return;
        }
        // Else the first lines of the other threads would be held back, with a warning.
        var _ = LoggerFactory.getILoggerFactory();
        for (Runnable step :
                List.<Runnable>of(EarlyLoading::loadCodecs, Transport::loadNetwork, EarlyLoading::loadStore)) {
            var _ = Parallel.start("early-loading", () -> {
                step.run();
                return step;
            });
        }
    }

    private static void loadCodecs() {
        var _ = Packing.FORMAT;
        Json.prepare(GateMessage.class);
    }

    private static void loadStore() {
        if (S3Settings.from(System.getenv()).namesStore()) {
            S3Store.shared().load();
        }
    }
}
