package reckon.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Locale;

/**
 * The functions of DuckDB's C API that are used, each named as in {@code duckdb.h} without its prefix.
 *
 * <p>They take at most four integers or pointers, which every supported platform passes in registers. So one method
 * handle calls them all, and a process compiles one stub where it would compile dozens. Unused arguments are ignored,
 * and the result of a function that has none is meaningless.
 */
enum Api {
    ARRAY_TYPE_ARRAY_SIZE,
    ARRAY_TYPE_CHILD_TYPE,
    ARRAY_VECTOR_GET_CHILD,
    BIND_ADD_RESULT_COLUMN,
    BIND_GET_PARAMETER,
    BIND_SET_BIND_DATA,
    BIND_SET_ERROR,
    CLOSE,
    COLUMN_COUNT,
    COLUMN_LOGICAL_TYPE,
    CONNECT,
    CREATE_CONFIG,
    CREATE_TABLE_FUNCTION,
    DATA_CHUNK_GET_SIZE,
    DATA_CHUNK_GET_VECTOR,
    DATA_CHUNK_SET_SIZE,
    DECIMAL_SCALE,
    DECIMAL_WIDTH,
    DESTROY_CONFIG,
    DESTROY_DATA_CHUNK,
    DESTROY_LOGICAL_TYPE,
    DESTROY_PREPARE,
    DESTROY_RESULT,
    DESTROY_TABLE_FUNCTION,
    DESTROY_VALUE,
    DISCONNECT,
    EXECUTE_PREPARED_STREAMING,
    FETCH_CHUNK,
    FUNCTION_GET_INIT_DATA,
    FUNCTION_SET_ERROR,
    GET_INT64,
    GET_TYPE_ID,
    INIT_GET_BIND_DATA,
    INIT_SET_ERROR,
    INIT_SET_INIT_DATA,
    INTERRUPT,
    LIST_TYPE_CHILD_TYPE,
    LIST_VECTOR_GET_CHILD,
    LIST_VECTOR_RESERVE,
    LIST_VECTOR_SET_SIZE,
    OPEN_EXT,
    PREPARE,
    PREPARED_STATEMENT_COLUMN_LOGICAL_TYPE,
    PREPARE_ERROR,
    REGISTER_TABLE_FUNCTION,
    RESULT_ERROR,
    SET_CONFIG,
    STRUCT_TYPE_CHILD_COUNT,
    STRUCT_TYPE_CHILD_TYPE,
    STRUCT_VECTOR_GET_CHILD,
    TABLE_FUNCTION_ADD_PARAMETER,
    TABLE_FUNCTION_SET_BIND,
    TABLE_FUNCTION_SET_FUNCTION,
    TABLE_FUNCTION_SET_INIT,
    TABLE_FUNCTION_SET_NAME,
    UNSAFE_VECTOR_ASSIGN_STRING_ELEMENT_LEN,
    VECTOR_ENSURE_VALIDITY_WRITABLE,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY;

    /** The rows of one of DuckDB's chunks. */
    static final int CHUNK_ROWS = 2048;

    /** {@code duckdb_result}, which is opaque but has to be allocated and passed by value. */
    static final MemoryLayout RESULT = MemoryLayout.structLayout(MemoryLayout.sequenceLayout(6, JAVA_LONG));

    /** All of native memory, so that a pointer is an offset and needs no object. */
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final MethodHandle IN_REGISTERS = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle WITH_RESULT =
            Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, RESULT));

    @SuppressWarnings("ImmutableEnumChecker") // An address of length zero.
    private final MemorySegment function = Library.SYMBOLS.findOrThrow("duckdb_" + name().toLowerCase(Locale.ROOT));

    private static final class Library {
        static final SymbolLookup SYMBOLS = load();

        private static SymbolLookup load() {
            System.loadLibrary("duckdb_java");
            return SymbolLookup.loaderLookup();
        }
    }

    /** Whether a {@code duckdb_state}, of which only the low half is defined, is an error. */
    static boolean failed(long state) {
        return (int) state != 0;
    }

    /** Calls a destructor, which takes the address of the handle. */
    void destroy(long handle, MemorySegment cell) {
        cell.set(JAVA_LONG, 0, handle);
        call(cell.address());
    }

    long call(long first) {
        return call(first, 0, 0, 0);
    }

    long call(long first, long second) {
        return call(first, second, 0, 0);
    }

    long call(long first, long second, long third) {
        return call(first, second, third, 0);
    }

    long call(long first, long second, long third, long fourth) {
        try {
            return (long) IN_REGISTERS.invokeExact(function, first, second, third, fourth);
        } catch (Throwable e) {
            throw new IllegalStateException("Could not call " + this, e);
        }
    }

    long callWithResult(MemorySegment result) {
        try {
            return (long) WITH_RESULT.invokeExact(function, result);
        } catch (Throwable e) {
            throw new IllegalStateException("Could not call " + this, e);
        }
    }
}
