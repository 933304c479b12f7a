package reckon.input.stored;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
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
    public record Part(Name name, int firstPiece, int endPiece, String bundle, long offset, int bytes, long rows) {}

    /** @param first the name of the rows with which the file begins */
    private record Named(RowNames names, int file, String stamp, Name first) {}

    private record Place(String bundle, long offset) {}

    private final Source source;
    private final List<List<Part>> parts;

    /** The bytes of each entry's {@link Piles}, which end where it begins. */
    private final Map<Place, Integer> piles = new HashMap<>();

    private final RegroupedFiles regrouped;

    private StoredFiles(
            Source source, Map<Name, Entry> index, List<List<Part>> parts, List<RegroupedFiles.Listed> listed) {
        index.values().stream()
                .filter(entry -> entry.count() == 0)
                .forEach(entry -> piles.put(new Place(entry.bundle(), entry.offset() + entry.bytes()), entry.bytes()));
        this.source = source;
        this.parts = parts;
        Map<Name, Integer> files = HashMap.newHashMap(listed.isEmpty() ? 0 : parts.size());
        for (int file = 0; file < parts.size() && !listed.isEmpty(); file++) {
            for (Part part : parts.get(file)) {
                files.put(part.name(), file);
            }
        }
        regrouped = new RegroupedFiles(listed, files, parts.size());
    }

    /** It blocks for two listings at once, and for the indexes that this process has not seen. Without a stable scan it finds nothing. */
    public static StoredFiles find(Shelf shelf, String root, Source source) {
        int files = source.files().size();
        if (source.stable() == null || files == 0) {
            return none(source);
        }
        RowNames rows = new RowNames(shelf, root, source);
        Name ofSlices = Slicing.groupOf(shelf, rows);
        var listed = Parallel.start("regrouped", () -> RegroupedFiles.list(shelf, ofSlices));
        var fetched = Parallel.start("stored-rows", () -> shelf.index(rows.group()));
        int threads = Runtime.getRuntime().availableProcessors();
        // Names take longer than the index, and are made meanwhile unless it proves empty.
        List<List<Optional<Named>>> named = Parallel.map(
                IntStream.range(0, Math.ceilDiv(files, FILES_A_THREAD)).boxed().toList(),
                threads,
                slice -> fetched.isDone() && Parallel.await(fetched).isEmpty()
                        ? List.of()
                        : namesOf(new RowNames(shelf, root, source), slice * FILES_A_THREAD, files));
        Map<Name, Entry> index = Parallel.await(fetched);
        if (index.isEmpty()) {
            return none(source);
        }
        List<List<Part>> parts = new ArrayList<>(files);
        Parallel.map(
                        named,
                        threads,
                        slice -> Lists.map(
                                slice,
                                file -> file.map(own -> partsIn(index, own, source))
                                        .orElse(List.of())))
                .forEach(parts::addAll);
        return new StoredFiles(source, index, parts, Parallel.await(listed));
    }

    private static List<Optional<Named>> namesOf(RowNames names, int first, int files) {
        return IntStream.range(first, Math.min(files, first + FILES_A_THREAD))
                .mapToObj(file ->
                        names.stampOf(file).map(stamp -> new Named(names, file, stamp, names.of(file, stamp, 0))))
                .toList();
    }

    private static StoredFiles none(Source source) {
        return new StoredFiles(
                source, Map.of(), Collections.nCopies(source.files().size(), List.of()), List.of());
    }

    /** Those that follow one another from the file's start. */
    private static List<Part> partsIn(Map<Name, Entry> index, Named named, Source source) {
        List<Part> found = new ArrayList<>(1);
        int pieces = source.files().get(named.file).pieces();
        for (int piece = 0; piece < pieces; piece = found.getLast().endPiece()) {
            Entry entry = index.get(piece == 0 ? named.first : named.names.of(named.file, named.stamp, piece));
            if (entry == null || StoredSplit.endPieceOf(entry) <= piece) {
                break;
            }
            found.add(new Part(
                    entry.name(),
                    piece,
                    StoredSplit.endPieceOf(entry),
                    entry.bundle(),
                    entry.offset(),
                    entry.bytes(),
                    StoredSplit.rowsOf(entry)));
        }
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

    Source source() {
        return source;
    }

    boolean hasPiles(int file) {
        return partsOf(file).stream().anyMatch(part -> piles.containsKey(new Place(part.bundle(), part.offset())));
    }

    List<RegroupedFiles.Bundle> regroupedOf(int file) {
        return regrouped.of(file);
    }

    private ShelfHints.Lot lotOf(int file, List<Part> own, List<Part> counted) {
        long bytes = 0;
        long rows = 0;
        for (Part part : counted) {
            bytes += part.bytes();
            rows += part.rows();
        }
        return new ShelfHints.Lot(
                own.size() == 1 ? List.of(own.getFirst().bundle()) : Lists.distinct(Lists.map(own, Part::bundle)),
                regrouped.idsOf(file),
                bytes,
                rows);
    }

    public ShelfHints hints() {
        List<ShelfHints.Lot> lots = new ArrayList<>();
        SortedMap<Integer, List<Integer>> ends = new TreeMap<>();
        for (int file = 0; file < parts.size(); file++) {
            List<Part> own = partsOf(file);
            List<Part> counted = isWhole(file) ? own : List.of();
            lots.add(lotOf(file, own, counted));
            if (own.size() > 1 || own.size() > counted.size()) {
                ends.put(file, Lists.map(own, Part::endPiece));
            }
        }
        return ShelfHints.of(lots, ends);
    }
}
