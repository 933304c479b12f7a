package reckon.sql.dialect;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import reckon.sql.NativeCalls;

/** What it takes to replace overloads of scalar functions, each function named as in {@code duckdb.h} without its prefix. */
enum ScalarApi {
    CREATE_LOGICAL_TYPE,
    CREATE_SCALAR_FUNCTION,
    DATA_CHUNK_GET_SIZE,
    DATA_CHUNK_GET_VECTOR,
    DESTROY_LOGICAL_TYPE,
    DESTROY_SCALAR_FUNCTION,
    REGISTER_SCALAR_FUNCTION,
    SCALAR_FUNCTION_ADD_PARAMETER,
    SCALAR_FUNCTION_GET_EXTRA_INFO,
    SCALAR_FUNCTION_SET_ERROR,
    SCALAR_FUNCTION_SET_EXTRA_INFO,
    SCALAR_FUNCTION_SET_FUNCTION,
    SCALAR_FUNCTION_SET_NAME,
    SCALAR_FUNCTION_SET_RETURN_TYPE,
    VECTOR_ENSURE_VALIDITY_WRITABLE,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY;

    @SuppressWarnings("ImmutableEnumChecker") // An address of length zero.
    private final MemorySegment function = NativeCalls.function(name());

    /**
     * Gives one overload to the callback, for all connections of the database.
     *
     * @param parameters values of {@code duckdb_type}. The result has the first.
     * @param tag tells the callback which overload is called; not 0
     */
    static void replace(long connection, String name, List<Integer> parameters, long tag, long callback) {
        try (Arena arena = Arena.ofConfined()) {
            long overload = CREATE_SCALAR_FUNCTION.call();
            SCALAR_FUNCTION_SET_NAME.call(overload, arena.allocateFrom(name).address());
            for (int index = 0; index < parameters.size(); index++) {
                long type = CREATE_LOGICAL_TYPE.call(parameters.get(index));
                SCALAR_FUNCTION_ADD_PARAMETER.call(overload, type);
                if (index == 0) {
                    SCALAR_FUNCTION_SET_RETURN_TYPE.call(overload, type);
                }
                DESTROY_LOGICAL_TYPE.call(arena.allocateFrom(JAVA_LONG, type).address());
            }
            SCALAR_FUNCTION_SET_EXTRA_INFO.call(overload, tag);
            SCALAR_FUNCTION_SET_FUNCTION.call(overload, callback);
            int state = (int) REGISTER_SCALAR_FUNCTION.call(connection, overload);
            DESTROY_SCALAR_FUNCTION.call(arena.allocateFrom(JAVA_LONG, overload).address());
            if (state != 0) {
                throw new IllegalStateException("DuckDB refused to replace " + name);
            }
        }
    }

    /** Up to four integers or pointers. */
    long call(long... arguments) {
        long[] all = Arrays.copyOf(arguments, 4);
        return NativeCalls.call(function, all[0], all[1], all[2], all[3]);
    }
}
