package reckon.input.stored;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import reckon.input.Parallel;
import reckon.plan.Lists;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/** What the shelf has of the rows of a source's files, for the leader. */
public final class StoredFiles {
    private static final int FILES_A_THREAD = 2048;

    /**
     * The rows of some pieces of a file. A split can use them only if it has all of those pieces, and begins where a part does.
     *
     * @param rows that have passed the stable filter
     */
    public record Part(int firstPiece, int endPiece, String bundle, long offset, int bytes, long rows) {}

    private record Place(String bundle, long offset) {}

    private final Source source;
    private final List<List<Part>> parts;

    /** The bytes of each entry's {@link Piles}, which end where it begins. */
    private final Map<Place, Integer> piles = new HashMap<>();

    private StoredFiles(Source source, Map<Name, Entry> index, List<List<Part>> parts) {
        index.values().stream()
                .filter(entry -> entry.count() == 0)
                .forEach(entry -> piles.put(new Place(entry.bundle(), entry.offset() + entry.bytes()), entry.bytes()));
        this.source = source;
        this.parts = parts;
    }

    /** It blocks for one listing, and for the indexes that this process has not seen. Without a stable scan it finds nothing. */
    public static StoredFiles find(Shelf shelf, String root, Source source) {
        int files = source.files().size();
        Map<Name, Entry> index = source.stable() == null || files == 0
                ? Map.of()
                : shelf.index(new RowNames(shelf, root, source).group());
        if (index.isEmpty()) {
            return new StoredFiles(source, index, Collections.nCopies(files, List.of()));
        }
        List<List<Integer>> slices = IntStream.range(0, files)
                .boxed()
                .gather(Gatherers.windowFixed(FILES_A_THREAD))
                .toList();
        return new StoredFiles(
                source,
                index,
                Parallel.map(slices, Runtime.getRuntime().availableProcessors(), slice -> {
                            RowNames names = new RowNames(shelf, root, source);
                            return Lists.map(slice, file -> partsIn(index, names, source, file));
                        })
                        .stream()
                        .flatMap(List::stream)
                        .toList());
    }

    /** Those that follow one another from the file's start. */
    private static List<Part> partsIn(Map<Name, Entry> index, RowNames names, Source source, int file) {
        List<Part> found = new ArrayList<>(1);
        names.stampOf(file).ifPresent(stamp -> {
            for (int piece = 0;
                    piece < source.files().get(file).pieces();
                    piece = found.getLast().endPiece()) {
                Entry entry = index.get(names.of(file, stamp, piece));
                if (entry == null || StoredSplit.endPieceOf(entry) <= piece) {
                    return;
                }
                found.add(new Part(
                        piece,
                        StoredSplit.endPieceOf(entry),
                        entry.bundle(),
                        entry.offset(),
                        entry.bytes(),
                        StoredSplit.rowsOf(entry)));
            }
        });
        return found;
    }

    /** In the order of their pieces, from the first on. */
    public List<Part> partsOf(int file) {
        return parts.get(file);
    }

    /** On the shelf. Plans know only the entries' own bytes, since a scan may need no pile. */
    public long bytesOf(int file) {
        return partsOf(file).stream()
                .mapToLong(part -> (long) part.bytes() + piles.getOrDefault(new Place(part.bundle(), part.offset()), 0))
                .sum();
    }

    public boolean isWhole(int file) {
        return !partsOf(file).isEmpty()
                && partsOf(file).getLast().endPiece()
                        >= source.files().get(file).pieces();
    }

    private static ShelfHints.Lot lotOf(List<Part> own, List<Part> counted) {
        long bytes = 0;
        long rows = 0;
        for (Part part : counted) {
            bytes += part.bytes();
            rows += part.rows();
        }
        return new ShelfHints.Lot(
                own.size() == 1 ? List.of(own.getFirst().bundle()) : Lists.distinct(Lists.map(own, Part::bundle)),
                bytes,
                rows);
    }

    public ShelfHints hints() {
        List<ShelfHints.Lot> lots = new ArrayList<>();
        SortedMap<Integer, List<Integer>> ends = new TreeMap<>();
        for (int file = 0; file < parts.size(); file++) {
            List<Part> own = partsOf(file);
            List<Part> counted = isWhole(file) ? own : List.of();
            lots.add(lotOf(own, counted));
            if (own.size() > 1 || own.size() > counted.size()) {
                ends.put(file, Lists.map(own, Part::endPiece));
            }
        }
        return ShelfHints.of(lots, ends);
    }
}
