package reckon.input.stored;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Pages;
import reckon.columns.Router;
import reckon.columns.Tally;
import reckon.columns.Vector;
import reckon.input.Parallel;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.Type;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/**
 * Copies the stored rows of many files into one large bundle, which has an entry for each slice and one for each {@link
 * Member}. A task behind the first exchange then fetches its part of them with one request: see journal/slices.md.
 */
public final class Regrouping {
    private static final int BATCH_ROWS = 1 << 14;

    /** So much gives every slice pages of a few thousand rows. */
    private static final long MOST_BUFFER_BYTES = 256 << 20;

    /**
     * The rows to regroup.
     *
     * @param source with just their files
     * @param bundles in which they lie
     * @param threads that it may use, each with half of a slot's memory
     */
    public record Lot(Source source, List<String> bundles, Slicing slicing, int threads) {
        public Lot withThreads(int other) {
            return new Lot(source, bundles, slicing, other);
        }
    }

    private record Head(Entry stored, byte[] member) {}

    private final Shelf shelf;
    private final Lot lot;
    private final BooleanSupplier cancelled;
    private final RowNames names;
    private final Edge edge;
    private final int[] positions;
    private final SortedMap<Integer, Head> heads = new ConcurrentSkipListMap<>();

    private Regrouping(Shelf shelf, String root, Lot lot, BooleanSupplier cancelled) {
        this.shelf = shelf;
        this.lot = lot;
        this.cancelled = cancelled;
        names = new RowNames(shelf, root, lot.source());
        List<Column> stored = Objects.requireNonNull(lot.source().stable()).columns();
        edge = edgeOf(
                named(lot.slicing().columns(), stored), named(lot.slicing().keys(), stored));
        positions = Batches.positions(edge.columns(), stored);
    }

    private static List<Column> named(List<String> wanted, List<Column> columns) {
        return Lists.map(
                wanted, name -> columns.get(Lists.map(columns, Column::name).indexOf(name)));
    }

    private static Edge edgeOf(List<Column> columns, List<Column> keys) {
        return new Edge(0, 0, columns, new Edge.Routing.Hash(keys), ShelfHints.SLICES, Edge.Mode.KEEP, 0, 0);
    }

    /**
     * Blocks, and fails by a {@link ReckonException}. It leaves out the rows that it does not find.
     *
     * @param scratch a local folder, with room for the rows, and twice that if the shelf is in a folder
     * @return false if it was cancelled, and so has stored nothing
     */
    public static boolean store(
            Shelf shelf, String root, Lot lot, Path scratch, long memoryBytes, BooleanSupplier cancelled) {
        Regrouping regrouping = new Regrouping(shelf, root, lot, cancelled);
        try (SliceFile slices = new SliceFile(scratch)) {
            return regrouping.route(slices, Math.min(MOST_BUFFER_BYTES, memoryBytes / 2))
                    && regrouping.write(slices, scratch);
        } catch (IOException e) {
            throw ReckonException.of("regroup stored rows", e);
        } catch (UncheckedIOException e) {
            throw ReckonException.of("regroup stored rows", Objects.requireNonNull(e.getCause()));
        }
    }

    private boolean route(SliceFile slices, long bufferBytes) {
        List<Source.PinnedFile> files = lot.source().files();
        List<Split> splits = IntStream.range(0, files.size())
                .mapToObj(file -> new Split(file, 0, files.get(file).pieces()))
                .toList();
        List<Entry> entries = Lists.map(
                StoredEntries.of(splits, names, shelf.index(names.group(), lot.bundles()))
                        .found(),
                StoredEntries.Found::entry);
        List<Boolean> finished = Parallel.map(
                stretchesOf(entries, bufferBytes),
                lot.threads(),
                stretch -> route(entries, stretch, slices, bufferBytes));
        if (finished.contains(false)) {
            return false;
        }
        if (2 * heads.size() < splits.size()) {
            throw new ReckonException(
                    ReckonException.Kind.STORED_WORK_GONE, "Most of the rows to regroup were not found");
        }
        return true;
    }

    /** The entries' positions, in runs of about equal bytes. Each fills a router's buffer, or the pages would be smaller. */
    private List<List<Integer>> stretchesOf(List<Entry> entries, long bufferBytes) {
        long bytes = entries.stream().mapToLong(Entry::bytes).sum();
        int count = Math.clamp(bytes / bufferBytes, 1, lot.threads());
        List<List<Integer>> stretches = new ArrayList<>();
        long passed = 0;
        for (int number = 0; number < entries.size(); number++) {
            if (passed * count >= bytes * stretches.size()) {
                stretches.add(new ArrayList<>());
            }
            stretches.getLast().add(number);
            passed += entries.get(number).bytes();
        }
        return stretches;
    }

    private boolean route(List<Entry> entries, List<Integer> stretch, SliceFile slices, long bufferBytes) {
        List<Column> numbered = Lists.join(edge.columns(), List.of(new Column(-1, "member", Type.INTEGER)));
        Router router = new Router(edgeOf(numbered, edge.routing().columns()), 0, slices, bufferBytes);
        Iterator<Optional<byte[]>> fetched = shelf.read(names.group(), Lists.map(stretch, entries::get));
        for (int number : stretch) {
            if (cancelled.getAsBoolean()) {
                return false;
            }
            fetched.next()
                    .map(StoredSplit::decode)
                    .filter(stored -> stored.head().piles() == null)
                    .ifPresent(stored -> add(number, entries.get(number), stored, router));
        }
        var _ = router.finish();
        return true;
    }

    private void add(int number, Entry entry, StoredSplit stored, Router router) {
        Tally tally = new Tally(edge);
        BatchStream rows = Pages.decode(stored.pages().iterator(), positions, BATCH_ROWS);
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            tally.add(batch);
            long[] numbers = new long[batch.rows()];
            Arrays.fill(numbers, number);
            router.add(Batches.extend(batch, List.of(new Vector.Longs(numbers, null))));
        }
        heads.put(
                number,
                new Head(
                        entry,
                        new Member(new Member.Facts(number, stored.head(), tally.digest()), tally.counts()).encode()));
    }

    private boolean write(SliceFile slices, Path scratch) {
        if (cancelled.getAsBoolean()) {
            return false;
        }
        Name slicing = shelf.name(lot.slicing());
        List<Shelf.Foreseen> entries = new ArrayList<>();
        IntStream.range(0, ShelfHints.SLICES).forEach(slice -> {
            if (slices.bytesOf(slice) > StoredSplit.MOST_BYTES) {
                throw new ReckonException(ReckonException.Kind.MEMORY, "One key has too many rows to regroup");
            }
            entries.add(new Shelf.Foreseen(
                    Slicing.nameOf(shelf, slicing, slice),
                    (int) slices.bytesOf(slice),
                    StoredSplit.countOf(slices.rowsOf(slice), 0),
                    () -> Parts.join(slices.pagesOf(slice))));
        });
        for (Head head : heads.values()) {
            entries.add(new Shelf.Foreseen(
                    head.stored().name(), head.member().length, head.stored().count(), head::member));
        }
        shelf.store(Slicing.groupOf(shelf, names), entries, lot.bundles(), scratch);
        return true;
    }
}
