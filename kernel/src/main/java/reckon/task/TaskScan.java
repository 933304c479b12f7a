package reckon.task;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.RowFilter;
import reckon.input.scan.Scanner;
import reckon.input.store.PageCache;
import reckon.input.stored.ReferredSplits;
import reckon.input.stored.RowKeeper;
import reckon.input.stored.StoredScan;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.work.Mark;
import reckon.work.Shelf;

/** One scan of one task: the stored rows of its splits, and then the files that have none, whose rows it stores if that is cheap. */
final class TaskScan implements BatchStream {
    /** Storing rows lengthens a scan by up to their share of its bytes: see journal/stored-rows.md. */
    private static final int LEAST_SAVING = 8;

    /**
     * Storing adds a fifth to a scan of cached Parquet, so it is done only where waiting for bytes hides it: see
     * journal/price-of-storing.md. For a source up to this size it costs under 50 ms of one core, and is always done.
     */
    private static final long FREE_BYTES = 128 << 20;

    private final Task task;
    private final Attempt attempt;
    private final Rel.Scan scan;
    private final Source source;
    private final List<RowFilter> filters;
    private final List<Column> layout;
    private final BatchStream rows;
    private @Nullable StoredScan stored;
    private @Nullable Scanner scanner;
    private @Nullable RowKeeper keeper;
    private int keptSplits;
    private int largeSplits;

    /** @param layout those of the scan's columns that it gives */
    TaskScan(Task task, Rel.Scan scan, List<RowFilter> filters, List<Column> layout) {
        this.task = task;
        this.scan = scan;
        this.filters = filters;
        this.layout = layout;
        attempt = task.attempt();
        source = attempt.plan().sources().get(scan.source());
        List<Split> splits = task.splitsToScan(scan.source());
        rows = Optional.of(source)
                .filter(_ -> source.hints() != null && attempt.ports().reuses())
                .flatMap(_ -> StableUse.of(source, scan.columns(), filters, layout))
                .map(use -> reusing(use, splits))
                .orElseGet(() -> open(splits, layout, filters));
    }

    /** Asks for the files' first bytes, beside the stored rows, and waits for the task's turn. To be called once. */
    void begin() {
        if (scanner != null) {
            scanner.fetchAhead(attempt.ports()::isEarly);
        }
        attempt.ports().awaitTurn();
    }

    private BatchStream reusing(StableUse use, List<Split> splits) {
        Shelf shelf = task.shelf();
        List<Column> tested = Layouts.union(layout, Filters.reads(use.further()));
        boolean stores = use.isWorthStoring() && hashesAll();
        Mark mark = stores ? new Mark(attempt.run().runId().hashCode(), splits.hashCode()) : Mark.NONE;
        StoredScan found = new StoredScan(
                shelf,
                attempt.rootOf(scan.source()),
                source,
                splits,
                new StoredScan.Reader(use.columns(), tested, use.further()),
                mark);
        stored = found;
        Supplier<BatchStream> rest =
                () -> stores ? storing(shelf, use, found.rest(), mark) : open(found.rest(), layout, filters);
        List<Split> foreseen = found.rest();
        BatchStream ofForeseen = rest.get();
        return Streams.followedBy(
                Filters.apply(use.further(), task.whileWanted(found), tested, layout), Streams.lazy(() -> {
                    if (found.rest().equals(foreseen)) {
                        return ofForeseen;
                    }
                    // Some stored rows were damaged or gone.
                    close();
                    return rest.get();
                }));
    }

    private BatchStream storing(Shelf shelf, StableUse use, List<Split> splits, Mark mark) {
        RowKeeper own = new RowKeeper(
                shelf,
                attempt.rootOf(scan.source()),
                source,
                task.sharedScratch(),
                mark,
                new RowKeeper.Limits(LEAST_SAVING, task.budget().limitBytes() / 2, null),
                this::judge);
        keeper = own;
        Scanner all = open(splits, use.columns(), filters);
        all.tell(own);
        if (source.spec().format().isColumnar()
                && use.columns().stream()
                                .mapToLong(column -> source.storedBytes(column.name()))
                                .sum()
                        > FREE_BYTES) {
            own.onlyWhile(all::waitsForBytes);
        }
        return Streams.pick(all, use.columns(), layout);
    }

    /** A source's files are alike, so a few that are too large spare the others the attempt. */
    private void judge(RowKeeper.Kept kept) {
        keptSplits += kept.verdict() == RowKeeper.Verdict.STORED ? 1 : 0;
        largeSplits += kept.verdict() == RowKeeper.Verdict.TOO_LARGE ? 1 : 0;
        if (keeper != null && largeSplits > keptSplits + 2) {
            keeper.stop();
        }
    }

    private Scanner open(List<Split> splits, List<Column> columns, List<RowFilter> tests) {
        List<Column> read = Layouts.union(layout, Filters.reads(filters));
        Sharing sharing = task.sharing();
        Scanner opened = Scanner.open(
                attempt.rootOf(scan.source()),
                source,
                splits,
                columns,
                tests,
                (query, types) -> task.slot().database().query(query, types),
                sharing.decideOnce(
                        sharing.key(Boolean.class, scan, List.of(), read), () -> PageCache.canKeep(source, read)));
        if (!hashesAll()) {
            opened.hashOnlyWhatItDecodes();
        }
        scanner = opened;
        return opened;
    }

    private boolean hashesAll() {
        Sharing sharing = task.sharing();
        return sharing.decideOnce(
                sharing.key(Boolean.class, scan, scan.columns(), List.of()),
                () -> new Coverage(attempt.plan(), scan.source()).restsOn(attempt.stage()));
    }

    @Override
    public @Nullable Batch next() {
        return rows.next();
    }

    Source source() {
        return source;
    }

    /** The rows read or skipped so far, before any filter. */
    long inputRows() {
        ReferredSplits referred = task.referred();
        return (referred == null ? 0 : referred.inputRows())
                + (stored == null ? 0 : stored.inputRows())
                + (scanner == null ? 0 : scanner.inputRows());
    }

    Scanned scanned() {
        Scanned ofFiles = scanner == null ? new Scanned(scan.source(), List.of()) : scanner.scanned(scan.source());
        Scanned own = stored == null
                ? ofFiles
                : stored.scanned(scan.source()).and(ofFiles, stored.rest().size() == keptSplits);
        ReferredSplits referred = task.referred();
        return referred == null ? own : referred.scanned(scan.source()).and(own, own.isShelved());
    }

    /** The splits that it has finished are sound, even if the task has failed. */
    @Override
    public void close() {
        try {
            if (scanner != null) {
                scanner.close();
            }
        } finally {
            if (keeper != null) {
                keeper.bundle().finishSoon();
                keeper = null;
            }
        }
    }
}
