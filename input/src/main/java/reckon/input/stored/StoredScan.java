package reckon.input.stored;

import java.util.ArrayList;
import java.util.Comparator;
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
import reckon.columns.Pages;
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

    /** Fewer are read again in about the time of a listing and a fetch. */
    private static final long LEAST_BYTES_TO_LOOK = 8 << 20;

    private record Found(Split split, Entry entry) {}

    private final List<Split> rest = new ArrayList<>();
    private final List<FileRead> reads = new ArrayList<>();
    private final SortedSet<Integer> files = new TreeSet<>();
    private final Iterator<Found> expected;
    private final Iterator<Optional<byte[]>> fetched;
    private final int[] columns;
    private BatchStream current = () -> null;
    private long inputRows;
    private long fetchedBytes;

    /**
     * @param source with a stable scan and hints
     * @param columns the positions of those wanted among the stable scan's
     * @param mark that of the bundles which an earlier attempt at the task may have stored, since the plan was made
     */
    public StoredScan(Shelf shelf, String root, Source source, List<Split> splits, int[] columns, Mark mark) {
        this.columns = columns;
        ShelfHints hints = Objects.requireNonNull(source.hints());
        RowNames names = new RowNames(shelf, root, source);
        List<String> own = mark.equals(Mark.NONE) || bytesWithoutHints(source, splits, hints) < LEAST_BYTES_TO_LOOK
                ? List.of()
                : shelf.marked(names.group(), mark);
        Map<Name, Entry> index = shelf.index(
                names.group(),
                Stream.concat(own.stream(), splits.stream().flatMap(split -> hints.bundlesOf(split.file()).stream()))
                        .toList());
        List<Found> found = new ArrayList<>();
        for (Split split : splits) {
            int end = index.isEmpty() ? split.firstPiece() : find(split, names, index, found);
            if (end < split.endPiece()) {
                rest.add(new Split(split.file(), end, split.endPiece()));
            }
        }
        found.sort(Comparator.comparing(Found::entry, Entry.BY_PLACE));
        expected = found.iterator();
        fetched = shelf.read(names.group(), Lists.map(found, Found::entry), bytes -> fetchedBytes += bytes);
    }

    private static long bytesWithoutHints(Source source, List<Split> splits, ShelfHints hints) {
        return splits.stream()
                .filter(split -> hints.bundlesOf(split.file()).isEmpty())
                .mapToLong(split -> {
                    Source.PinnedFile file = source.files().get(split.file());
                    return file.bytes() / Math.max(1, file.pieces()) * (split.endPiece() - split.firstPiece());
                })
                .sum();
    }

    /** Returns the piece at which the entries that follow one another from the split's start end. */
    private static int find(Split split, RowNames names, Map<Name, Entry> index, List<Found> found) {
        Optional<String> stamp = names.stampOf(split.file());
        int piece = split.firstPiece();
        while (stamp.isPresent() && piece < split.endPiece()) {
            Entry entry = index.get(names.of(split.file(), stamp.get(), piece));
            if (entry == null
                    || StoredSplit.endPieceOf(entry) <= piece
                    || StoredSplit.endPieceOf(entry) > split.endPiece()
                    || entry.bytes() > StoredSplit.MOST_BYTES) {
                break;
            }
            found.add(new Found(new Split(split.file(), piece, StoredSplit.endPieceOf(entry)), entry));
            piece = StoredSplit.endPieceOf(entry);
        }
        return piece;
    }

    @Override
    public @Nullable Batch next() {
        Batch batch = current.next();
        while (batch == null && expected.hasNext()) {
            current = Pages.decode(nextPages().iterator(), columns, BATCH_ROWS);
            batch = current.next();
        }
        return batch;
    }

    /** Of as many entries as fill a batch, so that small files do not make small batches. */
    private List<byte[]> nextPages() {
        List<byte[]> pages = new ArrayList<>();
        for (long rows = 0, bytes = 0; rows < BATCH_ROWS && bytes < 1 << 20 && expected.hasNext(); ) {
            Found next = expected.next();
            StoredSplit stored = fetched.next().map(StoredSplit::decode).orElse(null);
            if (stored == null) {
                rest.add(next.split());
                continue;
            }
            pages.addAll(stored.pages());
            reads.add(stored.read());
            files.add(next.split().file());
            inputRows += stored.inputRows();
            rows += StoredSplit.rowsOf(next.entry());
            bytes += next.entry().bytes();
        }
        return pages;
    }

    /** What is to be read of the files themselves, in their order. It is known after the last batch. */
    public List<Split> rest() {
        return rest.stream()
                .sorted(Comparator.comparingInt(Split::file).thenComparingInt(Split::firstPiece))
                .toList();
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
