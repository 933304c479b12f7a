package reckon.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Queries;
import reckon.plan.Type;
import reckon.sql.builtin.Replacements;
import reckon.sql.database.Databases;

/**
 * One confined, in-memory DuckDB without threads of its own. One thread at a time uses it, and closes the queries that
 * it made; only {@link #interrupt} may be called from another.
 */
public final class Database implements Queries, AutoCloseable {
    /** The default, 10 MiB a query, runs through the cache: rows came out 1.8 times as slowly. */
    private static final String SMALL_STREAMING_BUFFER = "SET max_streaming_buffer_size = '64KiB'";

    private final long handle;
    private final long typeConnection;
    private final LogicalTypes types;
    private final VectorWriter writer = new VectorWriter();
    private final Deque<Long> idleConnections = new ArrayDeque<>();
    /** Guarded by this, so that a connection is never interrupted once it is free. */
    private final List<Query> open = new ArrayList<>();

    private final @Nullable SpilledBlocks spilled;

    private Database(long handle, @Nullable Path spill) {
        this.handle = handle;
        this.typeConnection = connect();
        this.types = new LogicalTypes(typeConnection);
        this.spilled = spill == null ? null : SpilledBlocks.watching(spill);
    }

    public static Database open(Databases.Settings settings) {
        if (settings.threads() != 1) {
            throw new IllegalArgumentException("Inputs are read on the calling thread, so there can be no other");
        }
        try (Arena arena = Arena.ofConfined()) {
            Database database = new Database(start(settings, arena), settings.spill());
            try {
                InputFunction.register(database.typeConnection, database.types, arena);
                StatisticFunctions.register(database.typeConnection, database.types, arena);
                Replacements.register(database.typeConnection);
                settings.confinement().forEach(sql -> database.execute(sql, List.of()));
                return database;
            } catch (RuntimeException e) {
                database.close();
                throw e;
            }
        }
    }

    private static long start(Databases.Settings settings, Arena arena) {
        MemorySegment cell = arena.allocate(JAVA_LONG);
        MemorySegment error = arena.allocate(JAVA_LONG);
        Api.CREATE_CONFIG.call(cell.address());
        long config = cell.get(JAVA_LONG, 0);
        try {
            settings.startOptions().forEach((name, value) -> {
                long nameText = arena.allocateFrom(name).address();
                if (Api.failed(Api.SET_CONFIG.call(
                        config, nameText, arena.allocateFrom(value).address()))) {
                    throw new IllegalArgumentException("DuckDB refused " + name + " = " + value);
                }
            });
            if (Api.failed(Api.OPEN_EXT.call(0, cell.address(), config, error.address()))) {
                throw Errors.at(error.get(JAVA_LONG, 0));
            }
            return cell.get(JAVA_LONG, 0);
        } finally {
            Api.DESTROY_CONFIG.destroy(config, cell);
        }
    }

    private long connect() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment cell = arena.allocate(JAVA_LONG);
            if (Api.failed(Api.CONNECT.call(handle, cell.address()))) {
                throw new IllegalStateException("DuckDB refused a connection");
            }
            return cell.get(JAVA_LONG, 0);
        }
    }

    @Override
    public BatchStream query(String sql, List<Type> resultTypes) {
        return prepare(sql, resultTypes, List.of());
    }

    /**
     * @param sql reads input {@code i} from {@link Input#table}
     * @param resultTypes those of all its columns; with none, its rows are only counted
     */
    public Query prepare(String sql, List<Type> resultTypes, List<Input> inputs) {
        if (idleConnections.isEmpty()) {
            idleConnections.push(connect());
            execute(SMALL_STREAMING_BUFFER, List.of());
        }
        Query query = new Query(this, idleConnections.pop(), new InputFunction(types, writer, inputs), resultTypes);
        synchronized (this) {
            open.add(query);
        }
        try {
            query.prepare(sql);
            return query;
        } catch (RuntimeException e) {
            query.close();
            throw e;
        }
    }

    /** Runs a statement to its end. */
    public void execute(String sql, List<Input> inputs) {
        try (Query query = prepare(sql, List.of(), inputs)) {
            Batch batch = query.next();
            while (batch != null) {
                batch = query.next();
            }
        }
    }

    /** Makes the queries that are running fail soon. One that starts later is not affected. */
    public synchronized void interrupt() {
        open.forEach(query -> Api.INTERRUPT.call(query.connection()));
    }

    /** Closes the queries that were left open. */
    public void closeQueries() {
        List<Query> left;
        synchronized (this) {
            left = List.copyOf(open);
        }
        left.forEach(Query::close);
    }

    void requireSoundSpills() {
        if (spilled != null) {
            spilled.requireSound();
        }
    }

    LogicalTypes types() {
        return types;
    }

    synchronized void release(Query query) {
        open.remove(query);
        idleConnections.push(query.connection());
    }

    @Override
    public void close() {
        if (spilled != null) {
            spilled.close();
        }
        closeQueries();
        types.close();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment cell = arena.allocate(JAVA_LONG);
            idleConnections.forEach(connection -> Api.DISCONNECT.destroy(connection, cell));
            Api.DISCONNECT.destroy(typeConnection, cell);
            Api.CLOSE.destroy(handle, cell);
        }
    }
}
