package reckon.input.stored;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import reckon.input.pin.Pins;
import reckon.plan.Lists;
import reckon.plan.ShelfHints;
import reckon.work.Name;
import reckon.work.Shelf;

/**
 * Decides which of a source's stored rows are to be regrouped together. Every partition makes a request for each lot, so lots
 * are few. They grow with the night, and those that have become small beside the others are regrouped again.
 */
public final class Lots {
    /** Fewer rows pass through an exchange in about the time of the requests. */
    public static final long LEAST_BYTES = 32 << 20;

    /** A worker of eight slots takes about half a minute for so many. */
    private static final long MOST_BYTES = 3L << 30;

    /** A larger lot asks for a slot for each such part, so that few lie on a worker's disk at once. */
    private static final long SLOT_BYTES = 512 << 20;

    private static final int USUAL_COUNT = 16;
    private static final int MOST_SLOTS = 4;
    private static final int OUTGROWN = 4;

    private final StoredFiles stored;
    private final List<Integer> files;
    private final long lotBytes;

    public Lots(StoredFiles stored, long leastBytes) {
        this.stored = stored;
        files = IntStream.range(0, stored.source().files().size())
                .filter(file -> stored.isWhole(file) && !stored.hasPiles(file))
                .boxed()
                .toList();
        lotBytes = Math.clamp(bytesOf(files) / USUAL_COUNT, leastBytes, MOST_BYTES);
    }

    /** Of even sizes, each with neighbouring files, as a scan's tasks have them. */
    public List<Regrouping.Lot> due(Shelf shelf, Slicing slicing) {
        Name named = shelf.name(slicing);
        Name leastSlice = IntStream.range(0, ShelfHints.SLICES)
                .mapToObj(slice -> Slicing.nameOf(shelf, named, slice))
                .min(Comparator.comparing(Name::sha256))
                .orElseThrow();
        // A bundle is measured as a lot is, by its files' stored rows. It may itself be far smaller.
        Map<RegroupedFiles.Bundle, Long> sizes = new HashMap<>();
        for (int file : files) {
            stored.regroupedOf(file).forEach(bundle -> sizes.merge(bundle, stored.bytesOf(file), Long::sum));
        }
        sizes.entrySet()
                .removeIf(size ->
                        !size.getKey().leastSlice().equals(leastSlice) || size.getValue() * OUTGROWN < lotBytes);
        List<Integer> due =
                Lists.filter(files, file -> stored.regroupedOf(file).stream().noneMatch(sizes::containsKey));
        long bytes = bytesOf(due);
        long count = Math.round((double) bytes / (double) lotBytes);
        if (count == 0 || bytesOf(files) < lotBytes) {
            return List.of();
        }
        List<Regrouping.Lot> lots = new ArrayList<>();
        long passed = 0;
        for (int first = 0, end = 1; end <= due.size(); end++) {
            passed += stored.bytesOf(due.get(end - 1));
            if (passed * count >= bytes * (lots.size() + 1)) {
                lots.add(lotOf(due.subList(first, end), slicing));
                first = end;
            }
        }
        return lots;
    }

    private Regrouping.Lot lotOf(List<Integer> own, Slicing slicing) {
        return new Regrouping.Lot(
                Pins.only(stored.source(), own).withHints(null),
                own.stream()
                        .flatMap(file -> stored.partsOf(file).stream())
                        .map(StoredFiles.Part::bundle)
                        .distinct()
                        .toList(),
                slicing,
                Math.clamp(bytesOf(own) / SLOT_BYTES, 1, MOST_SLOTS));
    }

    private long bytesOf(List<Integer> some) {
        return some.stream().mapToLong(stored::bytesOf).sum();
    }
}
