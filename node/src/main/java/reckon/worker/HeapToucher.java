package reckon.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.input.Parallel;

/**
 * Touches a large heap on idle cores, while the worker starts and its first run is admitted. A virtual machine can take
 * seconds for each gigabyte that is first touched, and the collector would spend them in its pauses. The JVM's own option
 * would hold up the start. Like that option it adds zero atomically, which changes nothing that other threads use.
 */
public final class HeapToucher {
    private static final Logger LOG = LoggerFactory.getLogger(HeapToucher.class);
    private static final long LEAST_HEAP_BYTES = 8L << 30;
    private static final int PAGE_BYTES = 4096;
    private static final int PIECE_BYTES = 4 << 20;

    /** G1 takes young regions from the heap's end, and old ones from its start. One piece in so many is from the end. */
    private static final int PIECES_A_YOUNG_ONE = 4;

    private static final int LOWEST_PRIORITY = 19;
    private static final VarHandle INTS = JAVA_INT.varHandle();
    private static final Pattern WHOLE_HEAP = Pattern.compile(
            "garbage-first heap +total reserved (\\d+)K, committed \\1K, used \\d+K \\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

    private HeapToucher() {}

    /** It does nothing unless the heap is large and can never shrink. */
    public static void start() {
        if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES
                && System.getProperty("os.name").equals("Linux")) {
            Thread.ofPlatform()
                    .name("touch")
                    .daemon()
                    .uncaughtExceptionHandler(
                            (_, failure) -> LOG.info("The heap was not touched: {}", failure.toString()))
                    .start(() -> fixedHeap().ifPresent(HeapToucher::touchSideBySide));
        }
    }

    private static Optional<MemorySegment> fixedHeap() {
        if (canShrink()) {
            return Optional.empty();
        }
        try {
            return rangeIn((String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null));
        } catch (JMException e) {
            throw new IllegalStateException(e);
        }
    }

    private static boolean canShrink() {
        var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return Long.parseLong(options.getVMOption("MinHeapSize").getValue())
                < Runtime.getRuntime().maxMemory();
    }

    @SuppressWarnings("restricted")
    static Optional<MemorySegment> rangeIn(String heapInfo) {
        Matcher heap = WHOLE_HEAP.matcher(heapInfo);
        if (!heap.find()) {
            return Optional.empty();
        }
        long start = Long.parseUnsignedLong(heap.group(2), 16);
        return Optional.of(
                MemorySegment.ofAddress(start).reinterpret(Long.parseUnsignedLong(heap.group(3), 16) - start));
    }

    private static void touchSideBySide(MemorySegment heap) {
        long startNanos = System.nanoTime();
        var next = new AtomicLong();
        int threads = Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4);
        var _ = Parallel.map(Collections.nCopies(threads, next), threads, turns -> {
            yieldToAllOthers();
            touch(heap, turns);
            return turns;
        });
        LOG.info("Touched the heap in {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    static void touch(MemorySegment heap, AtomicLong turns) {
        long pieces = heap.byteSize() / PIECE_BYTES;
        for (long turn = turns.getAndIncrement(); turn < pieces; turn = turns.getAndIncrement()) {
            long young = turn / PIECES_A_YOUNG_ONE;
            long piece = turn % PIECES_A_YOUNG_ONE == 0 ? pieces - 1 - young : turn - young - 1;
            for (long at = piece * PIECE_BYTES; at < (piece + 1) * PIECE_BYTES; at += PAGE_BYTES) {
                var _ = (int) INTS.getAndAdd(heap, at, 0);
            }
        }
    }

    /** On Linux this call concerns only the calling thread. */
    @SuppressWarnings("restricted")
    private static void yieldToAllOthers() {
        Linker linker = Linker.nativeLinker();
        MethodHandle nice = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        try {
            var _ = (int) nice.invokeExact(LOWEST_PRIORITY);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
