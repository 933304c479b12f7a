package reckon.sql;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import org.duckdb.DuckDBConnection;

/** What {@link StrictCasts} needs of DuckDB's C API, each function named as in {@code duckdb.h} without its prefix. */
enum CastApi {
    CAST_FUNCTION_GET_EXTRA_INFO,
    CAST_FUNCTION_SET_ERROR,
    CAST_FUNCTION_SET_EXTRA_INFO,
    CAST_FUNCTION_SET_FUNCTION,
    CAST_FUNCTION_SET_ROW_ERROR,
    CAST_FUNCTION_SET_SOURCE_TYPE,
    CAST_FUNCTION_SET_TARGET_TYPE,
    COLUMN_LOGICAL_TYPE,
    CREATE_CAST_FUNCTION,
    DATA_CHUNK_GET_VECTOR,
    DESTROY_CAST_FUNCTION,
    DESTROY_DATA_CHUNK,
    DESTROY_LOGICAL_TYPE,
    DESTROY_RESULT,
    FETCH_CHUNK,
    QUERY,
    REGISTER_CAST_FUNCTION,
    RESULT_ERROR,
    STRING_T_DATA,
    VALIDITY_ROW_IS_VALID,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY;

    /** The place of the connection in the driver's {@code ConnectionHolder}. The driver's version is pinned. */
    private static final long CONNECTION_OFFSET = 16;

    @SuppressWarnings("ImmutableEnumChecker") // An address of length zero.
    private final MemorySegment function = NativeCalls.function(name());

    /** The driver can register scalar and table functions but no casts, and does not give out its handle. */
    static long handleOf(Connection connection) {
        try {
            Field holder = DuckDBConnection.class.getDeclaredField("connRef");
            holder.setAccessible(true);
            ByteBuffer buffer = (ByteBuffer) holder.get(connection.unwrap(DuckDBConnection.class));
            return NativeCalls.MEMORY.get(
                    JAVA_LONG, MemorySegment.ofBuffer(buffer).address() + CONNECTION_OFFSET);
        } catch (ReflectiveOperationException | SQLException e) {
            throw new IllegalStateException("this is not the DuckDB driver that Reckon was built with", e);
        }
    }

    /** Up to four integers or pointers. */
    long call(long... arguments) {
        long[] all = Arrays.copyOf(arguments, 4);
        return NativeCalls.call(function, all[0], all[1], all[2], all[3]);
    }

    long callWithResult(MemorySegment result) {
        return NativeCalls.callWithResult(function, result);
    }
}
