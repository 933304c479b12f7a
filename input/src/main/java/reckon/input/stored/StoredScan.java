package reckon.input.stored;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Pages;
import reckon.columns.RowFilter;
import reckon.input.stored.StoredEntries.Found;
import reckon.plan.Column;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Scanned;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.work.Entry;
import reckon.work.Mark;
import reckon.work.Name;
import reckon.work.Shelf;

/** The stored rows of a task's splits. Whatever it does not give, even on finding it damaged, is left in its {@link #rest}. */
public final class StoredScan implements BatchStream {
    private static final int BATCH_ROWS = 1 << 14;

    /** How far it asks for piles ahead of its reader. */
    private static final long PILED_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 200);

    private static final int MOST_OPENED = 32;

    /** Fewer are read again in about the time of a listing and a fetch. */
    private static final long LEAST_BYTES_TO_LOOK = 8 << 20;

    /** An entry that has come, and those of its piles that are on their way. */
    private record Opened(Found found, StoredSplit stored, Iterator<Optional<byte[]>> piles, long piledBytes) {}

    /**
     * @param columns the stable scan's, with the ids of the scan
     * @param given those that it is to give
     * @param filters which the caller applies. It may leave out rows that fail one.
     */
    public record Reader(List<Column> columns, List<Column> given, List<RowFilter> filters) {}

    private final List<Split> rest = new ArrayList<>();
    private final List<FileRead> reads = new ArrayList<>();
    private final SortedSet<Integer> files = new TreeSet<>();
    private final Iterator<Found> expected;
    private final Iterator<Optional<byte[]>> fetched;
    private final Deque<Opened> opened = new ArrayDeque<>();
    private final Shelf shelf;
    private final Name group;
    private final Source source;
    private final Reader reader;
    private long piledBytes;
    private BatchStream current = () -> null;
    private long inputRows;
    private long fetchedBytes;

    /**
     * @param source with a stable scan and hints
     * @param mark that of the bundles which an earlier attempt at the task may have stored, since the plan was made
     */
    public StoredScan(Shelf shelf, String root, Source source, List<Split> splits, Reader reader, Mark mark) {
        this.shelf = shelf;
        this.source = source;
        this.reader = reader;
        ShelfHints hints = Objects.requireNonNull(source.hints());
        RowNames names = new RowNames(shelf, root, source);
        group = names.group();
        List<String> own = mark.equals(Mark.NONE) || bytesWithoutHints(source, splits, hints) < LEAST_BYTES_TO_LOOK
                ? List.of()
                : shelf.marked(group, mark);
        Map<Name, Entry> index = shelf.index(
                group,
                Stream.concat(own.stream(), splits.stream().flatMap(split -> hints.bundlesOf(split.file()).stream()))
                        .toList());
        StoredEntries entries = StoredEntries.of(splits, names, index);
        rest.addAll(entries.rest());
        List<Found> found = entries.found();
        expected = found.iterator();
        fetched = shelf.read(group, Lists.map(found, Found::entry), bytes -> fetchedBytes += bytes);
    }

    private static long bytesWithoutHints(Source source, List<Split> splits, ShelfHints hints) {
        return splits.stream()
                .filter(split -> hints.bundlesOf(split.file()).isEmpty())
                .mapToLong(split -> bytesOf(source, split))
                .sum();
    }

    private static long bytesOf(Source source, Split split) {
        Source.PinnedFile file = source.files().get(split.file());
        return file.bytes() / Math.max(1, file.pieces()) * (split.endPiece() - split.firstPiece());
    }

    @Override
    public @Nullable Batch next() {
        Batch batch = current.next();
        while (batch == null && openAhead()) {
            current = Pages.decode(
                    nextPages().iterator(), Batches.positions(reader.given(), reader.columns()), BATCH_ROWS);
            batch = current.next();
        }
        return batch;
    }

    /** Of as many entries as fill a batch, so that small files do not make small batches. */
    private List<byte[]> nextPages() {
        List<byte[]> pages = new ArrayList<>();
        for (long rows = 0, bytes = 0; rows < BATCH_ROWS && bytes < 1 << 20 && openAhead(); ) {
            Opened next = opened.removeFirst();
            List<Optional<byte[]>> piles = new ArrayList<>();
            next.piles().forEachRemaining(piles::add);
            piledBytes -= next.piledBytes();
            if (piles.stream().anyMatch(Optional::isEmpty)) {
                rest.add(next.found().split());
                continue;
            }
            pages.addAll(next.stored().pages());
            piles.forEach(pile -> pages.addAll(Parts.of(pile.orElseThrow())));
            reads.add(next.stored().head().read());
            files.add(next.found().split().file());
            inputRows += next.stored().head().inputRows();
            rows += StoredSplit.rowsOf(next.found().entry());
            bytes += next.found().entry().bytes() + next.piledBytes();
        }
        return pages;
    }

    /** Returns whether an entry is left. It takes further ones only while piles are under way. */
    private boolean openAhead() {
        while (expected.hasNext()
                && (opened.isEmpty() || (piledBytes > 0 && piledBytes < PILED_BYTES && opened.size() < MOST_OPENED))) {
            Found next = expected.next();
            fetched.next()
                    .map(StoredSplit::decode)
                    .flatMap(stored -> open(next, stored))
                    .ifPresentOrElse(opened::add, () -> rest.add(next.split()));
        }
        return !opened.isEmpty();
    }

    /** Piles have every column, so a scan of a few may get those with fewer bytes from the file. */
    private Optional<Opened> open(Found found, StoredSplit stored) {
        Piles piles = stored.head().piles();
        List<Entry> wanted =
                piles == null ? List.of() : piles.wantedBy(reader.filters(), reader.columns(), found.entry());
        if (wanted.isEmpty()) {
            return Optional.of(new Opened(found, stored, Collections.emptyIterator(), 0));
        }
        long bytes = wanted.stream().mapToLong(Entry::bytes).sum();
        if (bytes > shareOfColumns() * (double) bytesOf(source, found.split())) {
            return Optional.empty();
        }
        long held = bytes + found.entry().bytes();
        piledBytes += held;
        return Optional.of(new Opened(found, stored, shelf.read(group, wanted, more -> fetchedBytes += more), held));
    }

    private double shareOfColumns() {
        double all = source.fields().stream().mapToLong(Source.Field::bytes).sum();
        return !source.spec().format().isColumnar() || all == 0
                ? 1
                : reader.given().stream()
                                .mapToDouble(column -> source.storedBytes(column.name()))
                                .sum()
                        / all;
    }

    /** What is to be read of the files themselves, in their order. It is known after the last batch. */
    public List<Split> rest() {
        return rest.stream().sorted(StoredEntries.IN_ORDER).toList();
    }

    /** The rows of the files that its rows so far were made from. */
    public long inputRows() {
        return inputRows;
    }

    /** As if it had read the files itself. */
    public Scanned scanned(int source) {
        return new Scanned(source, List.copyOf(reads), false, fetchedBytes, List.copyOf(files), true);
    }
}
