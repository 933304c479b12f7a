package reckon.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import reckon.plan.Type;

/** DuckDB's handles for our types, each made once by letting DuckDB read the type's SQL. */
final class LogicalTypes implements AutoCloseable {
    private static final int DECIMAL_ID = 19;
    private static final int LIST_ID = 24;
    private static final int MAP_ID = 26;
    private static final int ARRAY_ID = 33;

    private record Known(long handle, String shape) {}

    private final long connection;
    private final Map<String, Known> known = new HashMap<>();

    /** The connection must run nothing else. */
    LogicalTypes(long connection) {
        this.connection = connection;
    }

    long of(Type type) {
        return known(type).handle();
    }

    /** Reading a vector as the wrong type would give wrong values, or follow numbers as pointers. */
    void checkColumn(MemorySegment result, int column, Type expected, MemorySegment cell) {
        if (!consume(Api.COLUMN_LOGICAL_TYPE.call(result.address(), column), cell)
                .equals(known(expected).shape())) {
            throw new IllegalStateException("Column " + column + " of a query is not of type " + expected);
        }
    }

    private Known known(Type type) {
        return known.computeIfAbsent(type.sql(), this::resolve);
    }

    private Known resolve(String sql) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment cell = arena.allocate(JAVA_LONG);
            long text = arena.allocateFrom("SELECT CAST(NULL AS " + sql + ")").address();
            long state = Api.PREPARE.call(connection, text, cell.address());
            long statement = cell.get(JAVA_LONG, 0);
            try {
                if (Api.failed(state)) {
                    throw Errors.at(Api.PREPARE_ERROR.call(statement));
                }
                long handle = Api.PREPARED_STATEMENT_COLUMN_LOGICAL_TYPE.call(statement, 0);
                return new Known(handle, shape(handle, cell));
            } finally {
                Api.DESTROY_PREPARE.destroy(statement, cell);
            }
        }
    }

    /** All of a type but its names, as text. */
    private static String shape(long type, MemorySegment cell) {
        int id = (int) Api.GET_TYPE_ID.call(type);
        StringBuilder shape = new StringBuilder().append(id).append('(');
        switch (id) {
            case DECIMAL_ID ->
                shape.append((byte) Api.DECIMAL_WIDTH.call(type)).append(',').append((byte)
                        Api.DECIMAL_SCALE.call(type));
            case LIST_ID, MAP_ID -> shape.append(consume(Api.LIST_TYPE_CHILD_TYPE.call(type), cell));
            case ARRAY_ID ->
                shape.append(consume(Api.ARRAY_TYPE_CHILD_TYPE.call(type), cell))
                        .append(Api.ARRAY_TYPE_ARRAY_SIZE.call(type));
            default -> {
                long fields = Api.STRUCT_TYPE_CHILD_COUNT.call(type);
                for (long field = 0; field < fields; field++) {
                    shape.append(consume(Api.STRUCT_TYPE_CHILD_TYPE.call(type, field), cell));
                }
            }
        }
        return shape.append(')').toString();
    }

    private static String consume(long type, MemorySegment cell) {
        String shape = shape(type, cell);
        Api.DESTROY_LOGICAL_TYPE.destroy(type, cell);
        return shape;
    }

    @Override
    public void close() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment cell = arena.allocate(JAVA_LONG);
            known.values().forEach(type -> Api.DESTROY_LOGICAL_TYPE.destroy(type.handle(), cell));
        }
    }
}
