package reckon.input.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import reckon.parquet.ByteRange;

/**
 * Asks Linux to read ranges into its cache while we decode others. Left alone it reads only when a column is asked for,
 * so the disk and the core take turns. The JDK has no call for this.
 */
final class ReadAhead {
    static final boolean AVAILABLE = System.getProperty("os.name").equals("Linux");
    /** Linux reads no more for one call than a device's read-ahead window, which may be this small. */
    private static final int STEP_BYTES = 128 << 10;

    /** Advice on what is cached already costs a third as much as reading it, so one byte of a long range is tried first. */
    private static final int LEAST_PROBED_BYTES = 1 << 20;

    private static final long MAX_BYTES = 64 << 20;
    private static final long HUGE_PAGE_BYTES = 2 << 20;

    private ReadAhead() {}

    static final class Calls {
        static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
        static final int WILL_NEED = 3;
        static final int HUGE_PAGES = 14;
        static final MethodHandle OPEN = of("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        static final MethodHandle CLOSE = of("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        static final MethodHandle ADVISE =
                of("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final int NO_WAIT = 8;
        static final MethodHandle READ =
                of("preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
        static final MethodHandle ALLOCATE = of("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
        static final MethodHandle ADVISE_MEMORY =
                of("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

        static MethodHandle of(String name, FunctionDescriptor signature) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
        }
    }

    /**
     * Memory for good, in huge pages if Linux has them: a disk fills those with fewer, larger requests. The JDK would
     * clear what it allocates, and so make the pages small before we could ask.
     */
    static MemorySegment hugePages(int bytes) {
        if (!AVAILABLE) {
            return Arena.global().allocate(bytes, HUGE_PAGE_BYTES);
        }
        try {
            var memory = (MemorySegment) Calls.ALLOCATE.invokeExact(HUGE_PAGE_BYTES, (long) bytes);
            if (memory.address() == 0) {
                throw new OutOfMemoryError("no memory for a read buffer of " + bytes + " bytes");
            }
            int _ = (int) Calls.ADVISE_MEMORY.invokeExact(memory, (long) bytes, Calls.HUGE_PAGES);
            return memory.reinterpret(bytes);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static boolean isCached(int descriptor, long offset, Arena arena) throws Throwable {
        MemorySegment oneByte = arena.allocateFrom(JAVA_LONG, arena.allocate(1).address(), 1);
        return (long) Calls.READ.invokeExact(descriptor, oneByte, 1, offset, Calls.NO_WAIT) == 1;
    }

    /** It is only advice, so a failure is left for the read itself to meet. */
    static void request(Path file, List<ByteRange> ranges) {
        if (!AVAILABLE || ranges.isEmpty()) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor =
                    (int) Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), Calls.READ_ONLY_CLOSE_ON_EXEC);
            if (descriptor < 0) {
                return;
            }
            for (ByteRange range : ranges) {
                long end = Math.min(range.end(), range.start() + MAX_BYTES / ranges.size() + (4 << 20));
                if (end - range.start() > LEAST_PROBED_BYTES
                        && isCached(descriptor, (range.start() + end) / 2, arena)) {
                    continue;
                }
                for (long at = range.start(); at < end; at += STEP_BYTES) {
                    int _ = (int)
                            Calls.ADVISE.invokeExact(descriptor, at, Math.min(STEP_BYTES, end - at), Calls.WILL_NEED);
                }
            }
            int _ = (int) Calls.CLOSE.invokeExact(descriptor);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
