package reckon.input.scan;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Queries;
import reckon.columns.RowFilter;
import reckon.input.published.ClaimSource;
import reckon.input.store.PageCache;
import reckon.input.store.ReadHash;
import reckon.input.store.ReadPace;
import reckon.input.store.Store;
import reckon.parquet.Workspace;
import reckon.plan.Column;
import reckon.plan.FileRead;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;

/** Reads a task's splits in their order, and gives the rows that pass every filter. */
public final class Scanner implements BatchStream {
    /** Windows grow as the filters prove selective, so that about this many rows pass. */
    private static final int BATCH_ROWS = 1 << 14;

    /** Is told what the scan gives, split by split. */
    public interface Listener {
        /** @param inputRows those of the split that have been read or skipped so far */
        void rows(Split split, Batch batch, long inputRows);

        /**
         * The split has been read to its end without a fault.
         *
         * @param hasDoubts whether another scan might have found one, as {@link reckon.input.format.FileRows#hasDoubts}
         */
        void finished(Split split, FileRead read, long inputRows, boolean hasDoubts);
    }

    private final SplitQueue splits;
    private final Selection selection;
    private final Workspace workspace = Workspace.acquire();

    private final List<FileRead> reads = new ArrayList<>();
    private boolean hashesAll;
    private boolean closed;
    private @Nullable OpenSplit current;

    private ReadPace pace = ReadPace.NONE;
    private long inputRows;
    private long passedRows;
    private long skippedRows;
    private long rowsOfSplit;
    private @Nullable Listener listener;

    public Scanner(
            Store store, Source source, List<Split> splits, Selection selection, Queries queries, boolean cached) {
        hashesAll = !source.spec().published();
        this.splits = new SplitQueue(
                store,
                source,
                splits,
                cached,
                (file, split) -> new OpenSplit(file, split, source, selection, workspace, queries, hashesAll));
        this.selection = selection;
    }

    /**
     * @param root the run's input, or its warehouse for a published source
     * @param columns fields of the source, by name; the filters may read others too
     * @param queries must be allowed to read {@link #readableFolders}
     * @param cached whether to read through the {@link PageCache}
     */
    public static Scanner open(
            String root,
            Source source,
            List<Split> splits,
            List<Column> columns,
            List<RowFilter> filters,
            Queries queries,
            boolean cached) {
        // Whether a bad value fails the run must not depend on how a join was planned, or on what it found.
        Comparator<RowFilter> fixedFirst =
                Comparator.comparing(filter -> source.spec().format().isText() && !filter.isFixed());
        Selection selection =
                new Selection(columns, filters.stream().sorted(fixedFirst).toList());
        Store store = Store.at(root, source.spec().published())
                .forOneThread(splits.stream()
                        .map(split -> source.files().get(split.file()).path()));
        if (source.spec() instanceof SourceSpec.Claimed) {
            Source files = ClaimSource.filesOf(
                    root,
                    source,
                    splits,
                    ends -> selection.mayPass(
                            at -> ends.apply(selection.columns().get(at))));
            return new Scanner(store, files, ClaimSource.whole(files), selection, queries, cached);
        }
        return new Scanner(store, source, splits, selection, queries, cached);
    }

    /** Where the files lie that a scan of this root may leave to DuckDB. Samples lie there too. */
    public static List<Path> readableFolders(String root) {
        return Store.at(root, false).folders();
    }

    /** For when another scan of the run hashes all of the source. To be called before the first batch. */
    public void hashOnlyWhatItDecodes() {
        hashesAll = false;
    }

    /** To be called before the first batch. */
    public void tell(Listener other) {
        listener = other;
    }

    /** Has a bucket's first bytes sent, and as many more as fit while there is time. To be called last before the first batch. */
    public void fetchAhead(BooleanSupplier hasTime) {
        splits.fetchAhead(hasTime);
    }

    /** Likewise. */
    public void takeChecksums(Digests wanted) {
        splits.takeChecksums(wanted);
    }

    /** The rows read or skipped so far, before any filter. */
    public long inputRows() {
        return inputRows + skippedRows;
    }

    /** Whether its files are far away, or their disk has held it up so far. */
    public boolean waitsForBytes() {
        return splits.areFar() || (current == null ? pace : pace.and(current.pace())).hasWaited();
    }

    /** What it has read so far, of the source with this index in the plan. */
    public Scanned scanned(int index) {
        // A scan under a limit stops in the middle of a split.
        Stream<FileRead> unfinished = Stream.ofNullable(current).map(OpenSplit::hashed);
        List<FileRead> all = Stream.concat(reads.stream(), unfinished).toList();
        return new Scanned(
                index, all, false, all.stream().mapToLong(ReadHash::bytesOf).sum(), List.of(), false);
    }

    @Override
    public @Nullable Batch next() {
        while (splits.hasMore()) {
            current = splits.current();
            try {
                Batch batch = nextOf(current);
                if (batch != null) {
                    return batch;
                }
            } catch (RuntimeException e) {
                throw splits.failure(e);
            }
        }
        return null;
    }

    private @Nullable Batch nextOf(OpenSplit split) {
        int rows;
        Batch batch;
        try {
            rows = split.advance(windowRows());
            batch = rows == 0 ? null : selection.apply(split, rows);
            if (rows == 0) {
                finish(split);
            }
        } finally {
            // If the file was rewritten under us, that is the cause of any other failure.
            split.checkUnchanged();
        }
        inputRows += rows;
        passedRows += batch == null ? 0 : batch.rows();
        rowsOfSplit += rows;
        if (listener != null && batch != null) {
            listener.rows(split.split(), batch, rowsOfSplit + split.skippedRows());
        }
        if (rows == 0) {
            if (listener != null) {
                listener.finished(split.split(), reads.getLast(), rowsOfSplit + split.skippedRows(), split.hasDoubts());
            }
            rowsOfSplit = 0;
            skippedRows += split.skippedRows();
            current = null;
            splits.moveOn();
        }
        return batch;
    }

    private void finish(OpenSplit split) {
        split.finishHash();
        pace = pace.and(split.pace());
        reads.add(split.hashed());
    }

    private int windowRows() {
        return Math.clamp(BATCH_ROWS * inputRows / (passedRows + 1), BATCH_ROWS, Selection.MAX_WINDOW_ROWS);
    }

    @Override
    public void close() {
        try (splits) {
            if (current != null) {
                reads.add(current.hashed());
            }
            current = null;
            if (!closed) {
                closed = true;
                workspace.release();
            }
        }
    }
}
