package reckon.input.lines;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import reckon.parquet.NativeCodecs;

/**
 * The libdeflate that aircompressor ships. Its own binding would keep the collector waiting for the whole call, and does not tell
 * where a member ends.
 */
final class Libdeflate {
    private record Calls(MethodHandle allocate, MethodHandle inflate, MethodHandle free) {}

    private static final Optional<Calls> CALLS = NativeCodecs.deflate().map(Libdeflate::callsOf);

    private Libdeflate() {}

    @SuppressWarnings("restricted")
    private static Calls callsOf(SymbolLookup library) {
        Linker linker = Linker.nativeLinker();
        return new Calls(
                linker.downcallHandle(
                        library.findOrThrow("libdeflate_alloc_decompressor"), FunctionDescriptor.of(ADDRESS)),
                linker.downcallHandle(
                        library.findOrThrow("libdeflate_gzip_decompress_ex"),
                        FunctionDescriptor.of(
                                JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS)),
                linker.downcallHandle(
                        library.findOrThrow("libdeflate_free_decompressor"), FunctionDescriptor.ofVoid(ADDRESS)));
    }

    static boolean isThere() {
        return CALLS.isPresent();
    }

    /** Whether the bytes are exactly one member, whose checksum holds and whose text has filled the target. */
    static boolean inflates(MemorySegment gzip, MemorySegment target) {
        Calls calls = CALLS.orElseThrow();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment used = arena.allocate(JAVA_LONG);
            MemorySegment state = (MemorySegment) calls.allocate().invokeExact();
            if (state.equals(MemorySegment.NULL)) {
                return false;
            }
            // Without a place for the text's length, any other than the target's is a failure.
            int failure = (int) calls.inflate()
                    .invokeExact(state, gzip, gzip.byteSize(), target, target.byteSize(), used, MemorySegment.NULL);
            calls.free().invokeExact(state);
            return failure == 0 && used.get(JAVA_LONG, 0) == gzip.byteSize();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
