package reckon.input.avro;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import reckon.input.Failures;
import reckon.input.format.Dialect;
import reckon.input.format.FileFormat;
import reckon.input.format.Layout;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.store.Fingerprint;
import reckon.input.store.OpenFile;
import reckon.input.store.Origin;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.input.types.StoredTypes;
import reckon.parquet.ByteRange;
import reckon.plan.Format;
import reckon.plan.Lists;

/** Avro's container files, each of which is read by its own schema. */
public final class AvroFormat implements FileFormat {
    private static final Format AVRO = new Format("AVRO", Format.Shape.RECORDS, List.of("read_avro"), "avro", "avro");
    private static final long PIECE_BYTES = 16 << 20;
    private static final int GLIMPSE_BYTES = 1024;

    /** A file's header says all. */
    public record AvroDialect() implements Dialect {}

    private record Found(Store.Entry entry, String version, long rows, long glimpse, Layout layout) {
        SurveyedFile surveyed(int layoutNumber) {
            return new SurveyedFile(
                    entry.path(),
                    entry.bytes(),
                    entry.modifiedMillis(),
                    version,
                    rows,
                    (int) Math.ceilDiv(entry.bytes(), PIECE_BYTES),
                    layoutNumber,
                    entry.origin().withGlimpse(glimpse));
        }
    }

    @Override
    public Format format() {
        return AVRO;
    }

    @Override
    public Set<String> options() {
        return Set.of();
    }

    @Override
    public Class<AvroDialect> dialect() {
        return AvroDialect.class;
    }

    @Override
    public Survey survey(Surveying files) {
        Map<Layout, Layout> shared = new ConcurrentHashMap<>();
        List<Unreadable> unreadable = new ArrayList<>();
        List<Found> found = Unreadable.without(
                files.store(),
                files.entries(),
                entry -> Failures.reading(entry.path(), () -> found(files.store(), entry, shared)),
                files.onFile(),
                unreadable);
        List<Layout> layouts = new ArrayList<>();
        List<SurveyedFile> surveyed = new ArrayList<>();
        for (List<Found> alike : Lists.grouped(found, file -> List.of(file.layout, file.rows > 0))) {
            Found first = alike.getFirst();
            long bytes = alike.stream().mapToLong(file -> file.entry.bytes()).sum()
                    / Math.max(1, first.layout.fields().size());
            alike.forEach(file -> surveyed.add(file.surveyed(layouts.size())));
            // A file without rows has no say in the types, unless all are so.
            int votes = first.rows > 0 ? alike.size() : 0;
            layouts.add(first.layout.withFields(
                    field -> field.withCounts(field.type().equals(StoredTypes.NOTHING) ? 0 : votes, bytes)));
        }
        surveyed.sort(Comparator.comparing(SurveyedFile::path));
        return new Survey(surveyed, layouts, unreadable);
    }

    private static Found found(Store store, Store.Entry entry, Map<Layout, Layout> shared) {
        try (OpenFile file = store.open(entry)) {
            Container container = new Container(file, new ByteRange(0, file.size()), false);
            Layout layout = new Layout(
                    Lists.map(
                            AvroTypes.columnsOf(container.schema()),
                            each -> new Layout.Field(each.name(), each.type())),
                    new AvroDialect());
            long rows = container.rows();
            // Its end has the marker, which its writer has drawn at random.
            int tail = (int) Math.min(GLIMPSE_BYTES, file.size());
            return new Found(
                    entry,
                    file.isVersioned()
                            ? entry.version()
                            : Fingerprint.ofText(file).text(),
                    rows,
                    Origin.hashOf(file.read(file.size() - tail, tail)),
                    shared.computeIfAbsent(layout, same -> same));
        }
    }

    @Override
    public Pieces open(Pin pin, OpenFile file) {
        if (!file.isVersioned()) {
            pin.requireVersion(file, Fingerprint.ofText(file));
        }
        return new AvroPieces(pin, file);
    }
}
