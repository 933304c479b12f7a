package reckon.sql;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Locale;

/**
 * Calls the functions of DuckDB's C API.
 *
 * <p>They take at most six integers or pointers, which every supported platform passes in registers. So one method
 * handle calls them all, and a process compiles one stub where it would compile dozens. Unused arguments are ignored,
 * and of the result only as many bits count as the function's type has.
 */
public final class NativeCalls {
    /** {@code duckdb_result}, which is opaque but has to be allocated and passed by value. */
    public static final MemoryLayout RESULT = MemoryLayout.structLayout(MemoryLayout.sequenceLayout(6, JAVA_LONG));

    /** All of native memory, so that a pointer is an offset and needs no object. */
    public static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final MethodHandle IN_REGISTERS = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle WITH_RESULT =
            Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, RESULT));

    static {
        System.loadLibrary("duckdb_java");
    }

    private NativeCalls() {}

    /** @param name as in {@code duckdb.h} without its prefix, in any case of letters */
    public static MemorySegment function(String name) {
        return SymbolLookup.loaderLookup().findOrThrow("duckdb_" + name.toLowerCase(Locale.ROOT));
    }

    public static long call(MemorySegment function, long first, long second, long third, long fourth) {
        return call(function, first, second, third, fourth, 0, 0);
    }

    public static long call(
            MemorySegment function, long first, long second, long third, long fourth, long fifth, long sixth) {
        try {
            return (long) IN_REGISTERS.invokeExact(function, first, second, third, fourth, fifth, sixth);
        } catch (Throwable e) {
            throw new IllegalStateException("Could not call DuckDB", e);
        }
    }

    public static long callWithResult(MemorySegment function, MemorySegment result) {
        try {
            return (long) WITH_RESULT.invokeExact(function, result);
        } catch (Throwable e) {
            throw new IllegalStateException("Could not call DuckDB", e);
        }
    }

    /** The address of the class's static method {@code execute}, for DuckDB to call. */
    public static long callback(MethodHandles.Lookup owner, FunctionDescriptor signature) {
        try {
            return Linker.nativeLinker()
                    .upcallStub(
                            owner.findStatic(owner.lookupClass(), "execute", signature.toMethodType()),
                            signature,
                            Arena.global())
                    .address();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
