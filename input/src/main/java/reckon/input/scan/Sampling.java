package reckon.input.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import reckon.input.format.SampleRequest;
import reckon.input.pin.Pins;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;

/** A sample is the start of a few pieces, evenly spaced by rows. Reading further into a piece costs all before it. */
public final class Sampling {
    public static final int PLACES = 8;

    private static final int ROWS = 16_384;

    /** A table as small as a calendar of two centuries is taken whole, since filters choose a few rows of it in any way. */
    private static final int SMALL_ROWS = 80_000;

    private static final long SMALL_BYTES = 2 << 20;
    private static final int MAX_WHOLE_FILES = 32;

    private static final int SHORT_ROWS = 10;
    private static final int SHORT_BYTES = 4096;

    private static final long SOURCE_BYTES = 16 << 20;
    private static final long RUN_BYTES = 256 << 20;

    private record Place(int file, int piece) {}

    private Sampling() {}

    /** @param sources how many the run has */
    public static List<SampleRequest> requests(String root, Source source, int sources) {
        if (source.fields().isEmpty() || source.spec() instanceof SourceSpec.Claimed) {
            return List.of();
        }
        boolean isSmall = source.rows() <= SMALL_ROWS
                && source.files().size() <= PLACES
                && source.files().stream().mapToLong(PinnedFile::bytes).sum() <= SMALL_BYTES;
        boolean whole = (source.rows() <= ROWS || isSmall) && source.files().size() <= MAX_WHOLE_FILES;
        List<Place> places = whole ? everyFile(source) : spread(source);
        Pins pins = new Pins(source);
        int rows = whole ? (int) Math.max(ROWS, source.rows()) : ROWS / Math.max(1, places.size());
        long bytes = Math.min(SOURCE_BYTES, RUN_BYTES / Math.max(1, sources)) / Math.max(1, places.size());
        return places.stream()
                .map(place -> new SampleRequest(
                        root,
                        source.spec().published(),
                        pins.get(place.file()),
                        source.fields(),
                        place.piece(),
                        rows,
                        bytes))
                .toList();
    }

    /** By a file's path, for all of its records, if that is text of a few lines. */
    public static Function<String, Optional<SampleRequest>> ofShortTexts(String root, Source source) {
        Pins pins = new Pins(source);
        Map<String, Integer> places = new HashMap<>();
        if (source.spec().format().isText()) {
            source.files().forEach(file -> places.put(file.path(), places.size()));
        }
        return path -> Optional.ofNullable(places.get(path))
                .map(pins::get)
                .filter(_ -> !source.fields().isEmpty())
                .filter(pin -> pin.file().rows() <= SHORT_ROWS && pin.file().bytes() <= SHORT_BYTES)
                .map(pin -> new SampleRequest(root, false, pin, source.fields(), 0, ROWS, SOURCE_BYTES));
    }

    private static List<Place> everyFile(Source source) {
        List<Place> places = new ArrayList<>();
        for (int file = 0; file < source.files().size(); file++) {
            if (source.files().get(file).rows() > 0) {
                places.add(new Place(file, 0));
            }
        }
        return places;
    }

    private static List<Place> spread(Source source) {
        List<Place> places = new ArrayList<>();
        long total = source.rows();
        long before = 0;
        int file = 0;
        for (int place = 0; place < PLACES && total > 0; place++) {
            long row = (2L * place + 1) * total / (2 * PLACES);
            while (before + source.files().get(file).rows() <= row) {
                before += source.files().get(file++).rows();
            }
            PinnedFile pinned = source.files().get(file);
            places.add(new Place(file, (int) ((row - before) * pinned.pieces() / pinned.rows())));
        }
        return places.stream().distinct().toList();
    }
}
