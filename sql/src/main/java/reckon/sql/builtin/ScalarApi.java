package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import reckon.sql.NativeCalls;

/** What it takes to replace overloads of scalar functions, each function named as in {@code duckdb.h} without its prefix. */
enum ScalarApi {
    CREATE_LOGICAL_TYPE,
    CREATE_SCALAR_FUNCTION,
    DATA_CHUNK_GET_COLUMN_COUNT,
    DATA_CHUNK_GET_SIZE,
    DATA_CHUNK_GET_VECTOR,
    DESTROY_LOGICAL_TYPE,
    DESTROY_SCALAR_FUNCTION,
    REGISTER_SCALAR_FUNCTION,
    SCALAR_FUNCTION_ADD_PARAMETER,
    SCALAR_FUNCTION_GET_EXTRA_INFO,
    SCALAR_FUNCTION_INIT_SET_ERROR,
    SCALAR_FUNCTION_SET_ERROR,
    SCALAR_FUNCTION_SET_EXTRA_INFO,
    SCALAR_FUNCTION_SET_FUNCTION,
    SCALAR_FUNCTION_SET_INIT,
    SCALAR_FUNCTION_SET_NAME,
    SCALAR_FUNCTION_SET_RETURN_TYPE,
    SCALAR_FUNCTION_SET_SPECIAL_HANDLING,
    SCALAR_FUNCTION_SET_VARARGS,
    VECTOR_ASSIGN_STRING_ELEMENT,
    VECTOR_ENSURE_VALIDITY_WRITABLE,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY;

    private static final int VARCHAR = 17;
    private static final int ANY = 34;

    @SuppressWarnings("ImmutableEnumChecker") // An address of length zero.
    private final MemorySegment function = NativeCalls.function(name());

    /**
     * Gives one overload to the callback, for all connections of the database.
     *
     * @param parameters values of {@code duckdb_type}, as the result is
     * @param tag tells the callback which overload is called; not 0
     */
    static void replace(long connection, String name, List<Integer> parameters, int result, long tag, long callback) {
        register(CREATE_SCALAR_FUNCTION.call(), connection, name, parameters, result, tag, callback);
    }

    /** The same for an operator on two values of one type, with a callback before each computation that has it. */
    static void replaceStarted(long connection, String name, int type, long tag, long start, long callback) {
        long overload = CREATE_SCALAR_FUNCTION.call();
        SCALAR_FUNCTION_SET_INIT.call(overload, start);
        register(overload, connection, name, List.of(type, type), type, tag, callback);
    }

    /** The same for a function of a text and then any values, which is called for NULLs too. */
    static void addVariadic(long connection, String name, int result, long tag, long callback) {
        long overload = CREATE_SCALAR_FUNCTION.call();
        try (Arena arena = Arena.ofConfined()) {
            SCALAR_FUNCTION_SET_VARARGS.callWithType(overload, ANY, arena);
        }
        SCALAR_FUNCTION_SET_SPECIAL_HANDLING.call(overload);
        register(overload, connection, name, List.of(VARCHAR), result, tag, callback);
    }

    private static void register(
            long overload,
            long connection,
            String name,
            List<Integer> parameters,
            int result,
            long tag,
            long callback) {
        try (Arena arena = Arena.ofConfined()) {
            SCALAR_FUNCTION_SET_NAME.call(overload, arena.allocateFrom(name).address());
            parameters.forEach(parameter -> SCALAR_FUNCTION_ADD_PARAMETER.callWithType(overload, parameter, arena));
            SCALAR_FUNCTION_SET_RETURN_TYPE.callWithType(overload, result, arena);
            SCALAR_FUNCTION_SET_EXTRA_INFO.call(overload, tag);
            SCALAR_FUNCTION_SET_FUNCTION.call(overload, callback);
            int state = (int) REGISTER_SCALAR_FUNCTION.call(connection, overload);
            DESTROY_SCALAR_FUNCTION.call(arena.allocateFrom(JAVA_LONG, overload).address());
            if (state != 0) {
                throw new IllegalStateException("DuckDB refused to replace " + name);
            }
        }
    }

    private void callWithType(long overload, int code, Arena arena) {
        long type = CREATE_LOGICAL_TYPE.call(code);
        call(overload, type);
        DESTROY_LOGICAL_TYPE.call(arena.allocateFrom(JAVA_LONG, type).address());
    }

    /** Gives the work the tag of the called overload. Whatever escaped from a callback would end the process. */
    static void reportingFailure(long call, IntConsumer work) {
        try {
            work.accept((int) SCALAR_FUNCTION_GET_EXTRA_INFO.call(call));
        } catch (Throwable e) {
            try (Arena arena = Arena.ofConfined()) {
                String message = e instanceof ArithmeticException ? String.valueOf(e.getMessage()) : e.toString();
                SCALAR_FUNCTION_SET_ERROR.call(call, arena.allocateFrom(message).address());
            }
        }
    }

    /** A bit for each of 64 rows. A vector without NULLs may have no mask. */
    static long validFrom(long validity, long row) {
        return validity == 0 ? -1 : NativeCalls.MEMORY.get(JAVA_LONG, validity + row / Byte.SIZE);
    }

    /** Up to four integers or pointers. */
    long call(long... arguments) {
        long[] all = Arrays.copyOf(arguments, 4);
        return NativeCalls.call(function, all[0], all[1], all[2], all[3]);
    }
}
