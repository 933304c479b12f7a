package reckon.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Vector;
import reckon.plan.Type;

/**
 * A prepared statement on a connection of its own, so that its inputs may come from other queries. It starts when its
 * first batch is asked for.
 */
public final class Query implements BatchStream {
    private enum State {
        READY,
        RUNNING,
        ENDED,
        CLOSED
    }

    private final Database database;
    private final long connection;
    private final InputFunction inputs;
    private final List<Type> types;
    private final Arena arena = Arena.ofConfined();
    private final MemorySegment cell = arena.allocate(JAVA_LONG);
    private final MemorySegment result = arena.allocate(Api.RESULT);
    private long statement;
    private boolean typesChecked;
    private State state = State.READY;

    Query(Database database, long connection, InputFunction inputs, List<Type> types) {
        this.database = database;
        this.connection = connection;
        this.inputs = inputs;
        this.types = types;
    }

    long connection() {
        return connection;
    }

    void prepare(String sql) {
        long text = arena.allocateFrom(sql).address();
        long outcome = inputs.during(() -> Api.PREPARE.call(connection, text, cell.address()));
        statement = cell.get(JAVA_LONG, 0);
        inputs.rethrow();
        if (Api.failed(outcome)) {
            throw Errors.at(Api.PREPARE_ERROR.call(statement));
        }
    }

    @Override
    public @Nullable Batch next() {
        if (state == State.READY) {
            start();
        }
        while (state == State.RUNNING) {
            long chunk = inputs.during(() -> Api.FETCH_CHUNK.callWithResult(result));
            if (chunk == 0) {
                // No chunk means either the end or an error.
                throwIfFailed();
                end();
            } else {
                Batch batch = read(chunk);
                if (batch.rows() > 0) {
                    return batch;
                }
            }
        }
        return null;
    }

    /** Makes the next batch the first of another execution, which scans the inputs anew. */
    public void restart() {
        end();
        state = State.READY;
    }

    private void start() {
        state = State.RUNNING;
        inputs.during(() -> Api.EXECUTE_PREPARED_STREAMING.call(statement, result.address()));
        throwIfFailed();
        if (!typesChecked && !types.isEmpty()) {
            if (Api.COLUMN_COUNT.call(result.address()) != types.size()) {
                throw new IllegalStateException("A query does not have the columns " + types);
            }
            for (int column = 0; column < types.size(); column++) {
                database.types().checkColumn(result, column, types.get(column), cell);
            }
            typesChecked = true;
        }
    }

    private void throwIfFailed() {
        inputs.rethrow();
        database.requireSoundSpills();
        long message = Api.RESULT_ERROR.call(result.address());
        if (message != 0) {
            throw Errors.at(message);
        }
    }

    private Batch read(long chunk) {
        try {
            database.requireSoundSpills();
            int rows = (int) Api.DATA_CHUNK_GET_SIZE.call(chunk);
            List<Vector> vectors = new ArrayList<>(types.size());
            for (Type type : types) {
                vectors.add(VectorReader.read(Api.DATA_CHUNK_GET_VECTOR.call(chunk, vectors.size()), type, rows));
            }
            return new Batch(rows, vectors);
        } finally {
            Api.DESTROY_DATA_CHUNK.destroy(chunk, cell);
        }
    }

    private void end() {
        if (state == State.RUNNING) {
            state = State.ENDED;
            Api.DESTROY_RESULT.call(result.address());
            inputs.forgetScans();
        }
    }

    @Override
    public void close() {
        if (state != State.CLOSED) {
            end();
            state = State.CLOSED;
            Api.DESTROY_PREPARE.destroy(statement, cell);
            database.release(this);
            arena.close();
        }
    }
}
