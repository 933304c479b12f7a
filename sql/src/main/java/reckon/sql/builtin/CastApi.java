package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.duckdb.DuckDBConnection;
import reckon.sql.NativeCalls;
import reckon.sql.Sql;

/** What it takes to replace casts through DuckDB's C API, each function named as in {@code duckdb.h} without its prefix. */
public enum CastApi {
    CAST_FUNCTION_GET_EXTRA_INFO,
    CAST_FUNCTION_SET_ERROR,
    CAST_FUNCTION_SET_EXTRA_INFO,
    CAST_FUNCTION_SET_FUNCTION,
    CAST_FUNCTION_SET_IMPLICIT_CAST_COST,
    CAST_FUNCTION_SET_ROW_ERROR,
    CAST_FUNCTION_SET_SOURCE_TYPE,
    CAST_FUNCTION_SET_TARGET_TYPE,
    COLUMN_LOGICAL_TYPE,
    CREATE_CAST_FUNCTION,
    CREATE_DECIMAL_TYPE,
    CREATE_LOGICAL_TYPE,
    DATA_CHUNK_GET_VECTOR,
    DECIMAL_SCALE,
    DECIMAL_WIDTH,
    DESTROY_CAST_FUNCTION,
    DESTROY_DATA_CHUNK,
    DESTROY_LOGICAL_TYPE,
    DESTROY_RESULT,
    FETCH_CHUNK,
    GET_TYPE_ID,
    QUERY,
    REGISTER_CAST_FUNCTION,
    RESULT_ERROR,
    STRING_T_DATA,
    VALIDITY_ROW_IS_VALID,
    VECTOR_ASSIGN_STRING_ELEMENT,
    VECTOR_ENSURE_VALIDITY_WRITABLE,
    VECTOR_GET_COLUMN_TYPE,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY;

    /** The cost of a cast that DuckDB may not apply unasked. */
    public static final long EXPLICIT = -1;

    public record Cast(String from, String to, long cost) {}

    /** The place of the connection in the driver's {@code ConnectionHolder}. The driver's version is pinned. */
    private static final long CONNECTION_OFFSET = 16;

    @SuppressWarnings("ImmutableEnumChecker") // An address of length zero.
    private final MemorySegment function = NativeCalls.function(name());

    /** The driver can register scalar and table functions but no casts, and does not give out its handle. */
    public static long handleOf(Connection connection) {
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

    /** Gives the casts to the {@link #callback}, for all connections of the database. */
    public static void replace(long connection, List<Cast> casts, long callback) {
        String nulls = "SELECT " + Sql.commas(casts, cast -> "NULL::" + cast.from + ", NULL::" + cast.to);
        try (Arena arena = Arena.ofConfined()) {
            long types = arena.allocate(NativeCalls.RESULT).address();
            require(QUERY.call(connection, arena.allocateFrom(nulls).address(), types));
            for (int index = 0; index < casts.size(); index++) {
                long source = COLUMN_LOGICAL_TYPE.call(types, 2L * index);
                long target = COLUMN_LOGICAL_TYPE.call(types, 2L * index + 1);
                long cast = CREATE_CAST_FUNCTION.call();
                CAST_FUNCTION_SET_SOURCE_TYPE.call(cast, source);
                CAST_FUNCTION_SET_TARGET_TYPE.call(cast, target);
                CAST_FUNCTION_SET_IMPLICIT_CAST_COST.call(cast, casts.get(index).cost);
                CAST_FUNCTION_SET_EXTRA_INFO.call(cast, index + 1L);
                CAST_FUNCTION_SET_FUNCTION.call(cast, callback);
                require(REGISTER_CAST_FUNCTION.call(connection, cast));
                DESTROY_CAST_FUNCTION.destroy(cast, arena);
                DESTROY_LOGICAL_TYPE.destroy(source, arena);
                DESTROY_LOGICAL_TYPE.destroy(target, arena);
            }
            DESTROY_RESULT.call(types);
        }
    }

    static void require(long state) {
        if ((int) state != 0) {
            throw new IllegalStateException("DuckDB refused to replace a cast");
        }
    }

    /** The address of the class's {@code boolean execute(long call, long rows, long input, long output)}. */
    public static long callback(MethodHandles.Lookup owner) {
        return NativeCalls.callback(
                owner, FunctionDescriptor.of(JAVA_BOOLEAN, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    }

    /** The place of the called cast among those that {@link #replace} was given. */
    public static int indexOf(long call) {
        return (int) CAST_FUNCTION_GET_EXTRA_INFO.call(call) - 1;
    }

    /** Whatever escaped from a callback would end the process. */
    public static boolean reportingFailure(long call, BooleanSupplier work) {
        try {
            return work.getAsBoolean();
        } catch (Throwable e) {
            try (Arena arena = Arena.ofConfined()) {
                CAST_FUNCTION_SET_ERROR.call(
                        call, arena.allocateFrom(e.toString()).address());
            }
            return false;
        }
    }

    /** Gives the output the input's NULLs, and returns the input's mask, which may be 0. */
    static long copyValidity(long rows, long input, long output) {
        long validity = VECTOR_GET_VALIDITY.call(input);
        if (validity != 0) {
            VECTOR_ENSURE_VALIDITY_WRITABLE.call(output);
            long bytes = Math.ceilDiv(rows, Long.SIZE) * Long.BYTES;
            MemorySegment.copy(
                    NativeCalls.MEMORY, validity, NativeCalls.MEMORY, VECTOR_GET_VALIDITY.call(output), bytes);
        }
        return validity;
    }

    /** This makes the row NULL, and only a callback that returns false makes it an error. */
    public static void failRow(long call, String message, long row, long output) {
        try (Arena arena = Arena.ofConfined()) {
            CAST_FUNCTION_SET_ROW_ERROR.call(call, arena.allocateFrom(message).address(), row, output);
        }
    }

    public void destroy(long handle, Arena arena) {
        call(arena.allocateFrom(JAVA_LONG, handle).address());
    }

    /** Up to four integers or pointers. */
    public long call(long... arguments) {
        long[] all = Arrays.copyOf(arguments, 4);
        return NativeCalls.call(function, all[0], all[1], all[2], all[3]);
    }

    public long callWithResult(MemorySegment result) {
        return NativeCalls.callWithResult(function, result);
    }
}
