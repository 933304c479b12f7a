package reckon.task;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import reckon.columns.BatchStream;
import reckon.duck.Database;
import reckon.duck.Input;
import reckon.duck.QueryProcess;
import reckon.input.scan.Scanner;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.database.Databases;

/**
 * What the tasks that run one after another in a slot share: a scratch folder and a DuckDB. A confined database cannot
 * be given other folders, so it is replaced when a task with another input or time zone arrives.
 */
final class Slot {
    private static final String SPILL_FOLDER = "duckdb";
    private static final String OPAQUE_FOLDER = "opaque";

    /** The planner has placed every predicate, and one that DuckDB moved could meet a row on which it raises. */
    static final String DISABLED_OPTIMIZERS = Databases.PLANNED_SQL_DISABLES
            + ",filter_pushdown,filter_pullup,cte_filter_pusher,reorder_filter,join_filter_pushdown,projection_pullup"
            + ",projection_placement,compressed_materialization,partial_aggregate_pushdown"
            + ",distinct_aggregate_rewrite,aggregate_reuse";

    private final Path scratch;
    private final long duckBytes;
    private Databases.@Nullable Settings settings;
    // The watcher's thread reads these four, under the slot's lock.
    private @Nullable Attempt attempt;
    private @Nullable Database database;
    private @Nullable Database opaqueDatabase;

    private @Nullable QueryProcess opaqueProcess;
    private boolean databaseChecked;
    private long spilledBytes;

    Slot(Path scratch, long duckBytes) {
        this.scratch = scratch;
        this.duckBytes = duckBytes;
    }

    synchronized void begin(Attempt next) {
        attempt = next;
        spilledBytes = 0;
    }

    synchronized void end() {
        noteSpilled(-spilledBytes);
        attempt = null;
        databaseChecked = false;
        if (database != null) {
            database.closeQueries();
        }
        // Once DuckDB has spilled, it keeps a file of its own there until it is closed.
        String[] spilled = scratch.resolve(SPILL_FOLDER).toFile().list();
        if (spilled != null && spilled.length > 0) {
            closeDatabases();
        }
    }

    /** Repeated while the attempt runs, since an interrupt does not reach a query that starts after it. */
    synchronized void interruptIfCancelled() {
        if (attempt != null && attempt.ports().isCancelled()) {
            if (database != null) {
                database.interrupt();
            }
            if (opaqueDatabase != null) {
                opaqueDatabase.interrupt();
            }
            if (opaqueProcess != null) {
                opaqueProcess.close();
            }
        }
    }

    /** The most that DuckDB had on disk whenever this was called during the attempt. */
    synchronized long spilledBytes() {
        File[] files = attempt == null || !databaseChecked
                ? null
                : scratch.resolve(SPILL_FOLDER).toFile().listFiles();
        if (files != null) {
            long more = Math.max(0, Stream.of(files).mapToLong(File::length).sum() - spilledBytes);
            spilledBytes += more;
            noteSpilled(more);
        }
        return spilledBytes;
    }

    /** See {@link reckon.plan.TaskPorts#spilled}. */
    synchronized void noteSpilled(long bytes) {
        if (attempt != null && bytes != 0) {
            attempt.ports().spilled(bytes);
        }
    }

    long duckBytes() {
        return duckBytes;
    }

    Path scratch() {
        return Folders.made(scratch);
    }

    /** For SQL written from the plan. A task that needs none never opens it. */
    synchronized Database database() {
        if (database == null || !databaseChecked) {
            Databases.Settings wanted = settings(Objects.requireNonNull(attempt));
            if (database == null || !wanted.equals(settings)) {
                closeDatabases();
                removeSpill(SPILL_FOLDER);
                database = Database.open(wanted);
                settings = wanted;
            }
            databaseChecked = true;
        }
        return database;
    }

    /**
     * Starts a user's own query, which relies on the whole optimiser and reads no file.
     *
     * @param apart whether it gets a process of its own
     */
    BatchStream runOpaque(String sql, List<Type> types, List<Input> inputs, boolean apart) {
        Database opened;
        synchronized (this) {
            String timeZone = Objects.requireNonNull(attempt).run().timeZone();
            removeSpill(OPAQUE_FOLDER);
            Databases.Settings written = new Databases.Settings(
                    1,
                    duckBytes,
                    scratch().resolve(OPAQUE_FOLDER),
                    timeZone,
                    List.of(),
                    Databases.WRITTEN_SQL_DISABLES);
            if (apart) {
                opaqueProcess = new QueryProcess(written, sql, types, inputs);
                return opaqueProcess;
            }
            opened = Database.open(written);
            opaqueDatabase = opened;
        }
        return opened.prepare(sql, types, inputs);
    }

    /** A database that was closed while its disk was ill has left its files, beside which DuckDB opens no other. */
    private void removeSpill(String folder) {
        try {
            FileUtils.deleteDirectory(scratch.resolve(folder).toFile());
        } catch (IOException e) {
            throw ReckonException.of("remove what an earlier task has spilled", e);
        }
    }

    synchronized void closeOpaqueDatabase() {
        if (opaqueProcess != null) {
            opaqueProcess.close();
            opaqueProcess = null;
            File[] left = scratch.resolve(OPAQUE_FOLDER).toFile().listFiles();
            Stream.ofNullable(left).flatMap(Stream::of).forEach(File::delete);
        }
        if (opaqueDatabase != null) {
            opaqueDatabase.close();
            opaqueDatabase = null;
        }
    }

    /** Also called after a failure, since some errors leave a database unusable. */
    synchronized void closeDatabases() {
        closeOpaqueDatabase();
        if (database != null) {
            database.close();
            database = null;
        }
    }

    private Databases.Settings settings(Attempt current) {
        List<Path> folders = new ArrayList<>(List.of(scratch()));
        IntStream.range(0, current.plan().sources().size())
                .mapToObj(current::rootOf)
                .distinct()
                .forEach(root -> folders.addAll(Scanner.readableFolders(root)));
        return new Databases.Settings(
                1, duckBytes, scratch().resolve(SPILL_FOLDER), current.run().timeZone(), folders, DISABLED_OPTIMIZERS);
    }
}
