package reckon.input.stored;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterators;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.Pages;
import reckon.columns.Vector;
import reckon.plan.ReckonException;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/**
 * The rows that the {@link Reference}s in a task's blocks stand for. It cannot do without them as a scan can, so a miss fails
 * it, and the run starts again without references.
 */
public final class ReferredRows {
    private static final int BATCH_ROWS = 1 << 14;

    private final Supplier<Shelf> shelf;

    /** Those to one run of slices are joined, unless they mean the same rows twice. */
    private final Map<Reference.Slices, List<Reference>> joined = new LinkedHashMap<>();

    private final Deque<Reference> left = new ArrayDeque<>();
    private @Nullable Iterator<Optional<byte[]>> fetched;
    private BatchStream current = () -> null;
    private long owedRows;
    private volatile @Nullable Exception trouble;

    public ReferredRows(Supplier<Shelf> shelf) {
        this.shelf = shelf;
    }

    /** Asks for the rows now, given all pages of the edge. */
    public void fetchAhead(Iterator<byte[]> pages) {
        apartFrom(pages).forEachRemaining(_ -> {});
        var _ = fetching();
    }

    /** The pages with rows. It keeps the others, and so all must have been taken before its first batch. */
    public Iterator<byte[]> apartFrom(Iterator<byte[]> pages) {
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(pages, 0), false)
                .filter(page -> {
                    Optional<byte[]> note = Pages.noteOf(page);
                    note.filter(_ -> fetched == null).map(Reference::of).ifPresent(this::add);
                    return note.isEmpty();
                })
                .iterator();
    }

    private void add(Reference next) {
        List<Reference> same = joined.computeIfAbsent(next.slices(), _ -> new ArrayList<>());
        if (!same.isEmpty() && !same.getLast().members().intersects(next.members())) {
            Reference last = same.removeLast();
            last.members().or(next.members());
            same.add(new Reference(last.slices(), last.members(), last.rows() + next.rows()));
        } else {
            same.add(next);
        }
    }

    private Iterator<Optional<byte[]>> fetching() {
        if (fetched == null) {
            joined.values().forEach(left::addAll);
            owedRows = left.stream().mapToLong(Reference::rows).sum();
            fetched = left.isEmpty() ? Collections.emptyIterator() : fetch(shelf.get());
        }
        return fetched;
    }

    /**
     * For one reader.
     *
     * @param positions of the wanted columns among the edge's
     * @param columns how many the edge has
     */
    public BatchStream rows(int[] positions, int columns) {
        return () -> next(positions, columns);
    }

    private @Nullable Batch next(int[] positions, int columns) {
        Iterator<Optional<byte[]>> entries = fetching();
        Batch batch = current.next();
        while (batch == null && !left.isEmpty()) {
            current = rowsOf(left.removeFirst(), entries, positions, columns);
            batch = current.next();
        }
        if (batch == null && owedRows != 0) {
            throw new ReckonException(
                    ReckonException.Kind.STORED_WORK_GONE, "Regrouped rows were not as many as their scan had counted");
        }
        owedRows -= batch == null ? 0 : batch.rows();
        return batch;
    }

    /** The blocks of one edge come from one source, and so all lie in one group. */
    private Iterator<Optional<byte[]>> fetch(Shelf from) {
        Map<Integer, Name> names = new HashMap<>();
        List<Entry> entries = new ArrayList<>();
        for (Reference reference : left) {
            Reference.Slices slices = reference.slices();
            long offset = slices.offset();
            int slice = slices.first();
            for (Reference.Extent extent : slices.extents()) {
                Name name = names.computeIfAbsent(slice++, own -> Slicing.nameOf(from, slices.slicing(), own));
                entries.add(new Entry(name, slices.bundle(), offset, extent.bytes(), extent.checksum(), 0));
                offset += extent.bytes();
            }
        }
        return from.telling(failure -> trouble = failure)
                .read(left.getFirst().slices().group(), entries);
    }

    private BatchStream rowsOf(Reference reference, Iterator<Optional<byte[]>> entries, int[] positions, int columns) {
        Reference.Slices slices = reference.slices();
        Iterator<byte[]> pages = slices.extents().stream()
                .flatMap(_ -> Parts.of(entries.next().orElseThrow(() -> gone(slices))).stream())
                .iterator();
        if (reference.rows() == slices.rows()) {
            return Pages.decode(pages, positions, BATCH_ROWS);
        }
        int[] numbered = Arrays.copyOf(positions, positions.length + 1);
        numbered[positions.length] = columns;
        BatchStream all = Pages.decode(pages, numbered, BATCH_ROWS);
        return () -> {
            for (Batch batch = all.next(); batch != null; batch = all.next()) {
                Batch kept = only(reference.members(), batch);
                if (kept.rows() > 0) {
                    return kept;
                }
            }
            return null;
        };
    }

    private static Batch only(BitSet members, Batch numbered) {
        int last = numbered.vectors().size() - 1;
        long[] numbers = ((Vector.Longs) numbered.vector(last)).values();
        int[] rows = new int[numbered.rows()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += members.get((int) numbers[row]) ? 1 : 0;
        }
        return Deferred.select(Batches.pick(numbered, IntStream.range(0, last).toArray()), rows, count);
    }

    private ReckonException gone(Reference.Slices slices) {
        Exception failure = trouble;
        if (failure instanceof ReckonException outage && outage.kind().isOfTheStore()) {
            return outage;
        }
        if (failure == null) {
            // Every later run would meet a damaged bundle too.
            shelf.get().discard(slices.group(), slices.bundle());
        }
        return new ReckonException(
                ReckonException.Kind.STORED_WORK_GONE,
                "Regrouped rows "
                        + (failure == null ? "are gone or damaged" : "cannot be read: " + failure.getMessage()),
                failure);
    }
}
