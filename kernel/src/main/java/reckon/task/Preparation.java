package reckon.task;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.BatchStream;
import reckon.duck.Database;
import reckon.input.scan.Digests;
import reckon.input.scan.Scanner;
import reckon.input.stored.RowKeeper;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.StableScan;
import reckon.plan.Type;
import reckon.sql.database.Databases;
import reckon.work.Bundle;
import reckon.work.Mark;
import reckon.work.Shelf;

/** Stores the rows of some files of a source in one bundle, outside of any run. A bad file costs the others nothing. */
public final class Preparation {
    private static final int LEAST_SAVING = 2;

    /** A larger file is stored in parts, which several tasks can share. */
    private static final long PART_BYTES = 64 << 20;

    public enum State {
        STORED,
        /** It has only just been written. */
        TOO_YOUNG,
        /** Its rows would save under half of its bytes, or one piece has more than a task can hold. */
        TOO_LARGE,
        FAILED
    }

    /**
     * @param bytes on the shelf
     * @param message why it has failed, as a run would say it
     * @param kind of that failure
     * @param digest if one was asked for, and could be had from the same reading
     */
    public record Outcome(
            int file,
            State state,
            long rows,
            long bytes,
            long fetchedBytes,
            String message,
            ReckonException.@Nullable Kind kind,
            Digests.@Nullable Digest digest) {
        Outcome and(Outcome later) {
            Outcome worse = later.state.compareTo(state) > 0 ? later : this;
            return new Outcome(
                    file,
                    worse.state,
                    rows + later.rows,
                    bytes + later.bytes,
                    fetchedBytes + later.fetchedBytes,
                    worse.message,
                    worse.kind,
                    digest);
        }
    }

    private final String root;
    private final Source source;
    private final StableScan stable;
    private final Databases.Settings settings;
    private final BooleanSupplier cancelled;
    private final long partBytes;
    private final RowKeeper keeper;
    private final Digests digests;
    private final Deque<Split> left = new ArrayDeque<>();
    private final Map<Integer, Outcome> outcomes = new LinkedHashMap<>();
    private @Nullable Database database;

    private Preparation(
            Shelf shelf,
            String root,
            Source source,
            Map<String, String> algorithms,
            Path scratch,
            long memoryBytes,
            BooleanSupplier cancelled) {
        digests = new Digests(root, algorithms);
        this.root = root;
        this.source = source;
        this.cancelled = cancelled;
        stable = Objects.requireNonNull(source.stable());
        settings = new Databases.Settings(
                1,
                memoryBytes,
                null,
                shelf.scope().timeZone(),
                Scanner.readableFolders(root),
                Slot.DISABLED_OPTIMIZERS);
        RowKeeper.Limits limits = new RowKeeper.Limits(LEAST_SAVING, memoryBytes, stable.late());
        // All rows of such a part may have to be held.
        partBytes = stable.late() == null || stable.dropsRows() ? PART_BYTES : Math.min(PART_BYTES, limits.mostBytes());
        keeper = new RowKeeper(shelf, root, source, scratch, Mark.NONE, limits, this::note);
    }

    /**
     * Blocks, on a thread with {@link Kernel#STACK_BYTES}. It fails only if the bundle cannot be stored.
     *
     * @param source with a stable scan
     * @param files by their index in it
     * @param algorithms by path, of the checksums that are wanted
     * @param scratch a local folder that exists
     * @param memoryBytes for DuckDB, if a file needs it
     * @return an outcome for each file, but for those that were not finished when it was cancelled
     */
    public static List<Outcome> store(
            Shelf shelf,
            String root,
            Source source,
            List<Integer> files,
            Map<String, String> algorithms,
            Path scratch,
            long memoryBytes,
            BooleanSupplier cancelled) {
        return new Preparation(shelf, root, source, algorithms, scratch, memoryBytes, cancelled).store(files);
    }

    private List<Outcome> store(List<Integer> files) {
        files.forEach(file -> left.addAll(partsOf(file)));
        try (Bundle bundle = keeper.bundle()) {
            while (!left.isEmpty() && !cancelled.getAsBoolean()) {
                // A scan opens files ahead, so its failure may be any file's. Alone, the first shows whether it is its
                // own.
                if (scan(List.copyOf(left)) != null && !left.isEmpty()) {
                    scanAlone(left.getFirst());
                }
            }
            var _ = bundle.finish();
        } finally {
            closeDatabase();
        }
        left.forEach(split -> outcomes.remove(split.file()));
        return List.copyOf(outcomes.values());
    }

    private List<Split> partsOf(int number) {
        Source.PinnedFile file = source.files().get(number);
        long parts = Math.clamp(Math.ceilDiv(file.bytes(), partBytes), 1, Math.max(1, file.pieces()));
        List<Split> splits = new ArrayList<>();
        for (long part = 0; part < parts; part++) {
            splits.add(new Split(
                    number, (int) (part * file.pieces() / parts), (int) ((part + 1) * file.pieces() / parts)));
        }
        return splits;
    }

    private void scanAlone(Split split) {
        ReckonException failure = scan(List.of(split));
        if (failure != null) {
            left.removeIf(other -> other.file() == split.file());
            add(new Outcome(split.file(), State.FAILED, 0, 0, 0, failure.getMessage(), failure.kind(), null));
        }
    }

    private @Nullable ReckonException scan(List<Split> splits) {
        keeper.forget();
        try (Scanner rows = Scanner.open(
                root,
                source,
                splits,
                stable.columns(),
                StableUse.filtersOf(stable, stable.columns()),
                this::query,
                true)) {
            rows.tell(keeper);
            rows.takeChecksums(digests);
            while (!cancelled.getAsBoolean() && rows.next() != null) {
                // The keeper has them.
            }
            return null;
        } catch (RuntimeException | OutOfMemoryError e) {
            // Some errors leave a database unusable.
            closeDatabase();
            return Failures.explain(e, "prepare");
        }
    }

    private void note(RowKeeper.Kept kept) {
        left.removeFirst();
        State state = switch (kept.verdict()) {
            case STORED -> State.STORED;
            case TOO_YOUNG -> State.TOO_YOUNG;
            case TOO_LARGE, CHEAP, UNFIT -> State.TOO_LARGE;
        };
        int file = kept.split().file();
        Digests.Digest digest = digests.of(source.files().get(file).path());
        add(new Outcome(file, state, kept.rows(), kept.bytes(), kept.fetchedBytes(), "", null, digest));
    }

    private void add(Outcome outcome) {
        outcomes.merge(outcome.file(), outcome, Outcome::and);
    }

    private BatchStream query(String sql, List<Type> types) {
        if (database == null) {
            database = Database.open(settings);
        }
        return database.query(sql, types);
    }

    private void closeDatabase() {
        if (database != null) {
            database.close();
            database = null;
        }
    }
}
