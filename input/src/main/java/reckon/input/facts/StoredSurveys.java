package reckon.input.facts;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.input.format.Layout;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.store.Origin;
import reckon.input.store.Stamps;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.plan.Format;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.SourceSpec;
import reckon.work.Bundle;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/** Surveys one listing, and opens only the files whose versions it has not seen. */
public final class StoredSurveys {
    /** The group. Its place only keeps the lists of different inputs apart. */
    record Surveys(Format format, SortedMap<String, String> options, String place) {}

    /** @param stamp as in {@link Origin} */
    record SurveyOfFile(String place, String path, long bytes, String version, long stamp) {}

    record SharedLayout(long id) {}

    private record Found(Store.Entry file, @Nullable Entry entry) {
        Entry stored() {
            return Objects.requireNonNull(entry);
        }
    }

    private static final Survey NOTHING = new Survey(List.of(), List.of());
    private static final Duration LONG_LISTING = Duration.ofMillis(250);

    private final Shelf shelf;
    private final String root;
    private final Mounts mounts;
    private final Name group;
    /** With a vote for each column that has a type, and no sizes. */
    private final Map<Long, Layout> layouts = new HashMap<>();

    private final Map<String, Fact> facts = new HashMap<>();

    private final CompletableFuture<Void> wanted = new CompletableFuture<>();
    private final Future<Map<Name, Entry>> stored;

    /** To be made before the listing. If that takes a while, the shelf's index is fetched meanwhile. */
    public StoredSurveys(Shelf shelf, String root, SourceSpec spec) {
        this.shelf = shelf;
        this.root = root;
        mounts = Mounts.of(root);
        group = shelf.name(new Surveys(
                spec.format(), spec.options(), mounts.placeOf(spec.globs().getFirst())));
        stored = wanted.completeOnTimeout(null, LONG_LISTING.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(_ -> Parallel.start("stored-surveys", () -> shelf.index(group)));
    }

    /** For a listing that turns out too short to be worth it. */
    public void forgo() {
        var _ = wanted.cancel(false);
    }

    /** What a survey says of a text depends on the other files, some of which decide its types. */
    public static boolean suit(SourceSpec spec) {
        return spec instanceof SourceSpec.Files && spec.format().isColumnar();
    }

    /**
     * The same, to the last estimate, whether its facts were found or have just been stored.
     *
     * @param describe opens some of the files
     */
    public Survey of(List<Store.Entry> listing, Function<List<Store.Entry>, Survey> describe) {
        var _ = wanted.complete(null);
        Map<Name, Entry> index = Parallel.await(stored);
        List<Found> named = listing.parallelStream()
                .map(file -> new Found(file, index.isEmpty() ? null : index.get(nameOf(file))))
                .toList();
        List<Found> found = Lists.filter(named, each -> each.entry != null);
        Future<List<Store.Entry>> lost = Parallel.start("stored-surveys", () -> recall(found, index));
        Instant start = Instant.now();
        List<Store.Entry> unknown = Lists.map(Lists.filter(named, each -> each.entry == null), Found::file);
        Survey fresh = unknown.isEmpty() ? NOTHING : describe.apply(unknown);
        List<Store.Entry> forgotten = Parallel.await(lost);
        Survey again = forgotten.isEmpty() ? NOTHING : describe.apply(forgotten);
        learn(fresh, unknown);
        learn(again, forgotten);
        if (!unknown.isEmpty() || !forgotten.isEmpty()) {
            shelf.later(() -> store(Lists.join(unknown, forgotten), start));
        }
        return surveyOf(listing)
                .after(Lists.join(fresh.unreadable(), again.unreadable()).stream()
                        .sorted(Comparator.comparing(Unreadable::path))
                        .toList());
    }

    private Name nameOf(Store.Entry file) {
        return shelf.name(new SurveyOfFile(
                mounts.placeOf(file.path()),
                file.path(),
                file.bytes(),
                file.version(),
                file.origin().stamp()));
    }

    /** Returns the files whose facts are gone or damaged. */
    private List<Store.Entry> recall(List<Found> unsorted, Map<Name, Entry> index) {
        List<Found> found = unsorted.stream()
                .sorted(Comparator.comparing(Found::stored, Entry.BY_PLACE))
                .toList();
        Iterator<Optional<byte[]>> read = shelf.read(group, Lists.map(found, Found::stored));
        // An entry's count is its layout, so the layouts need not wait for the facts.
        List<Entry> shared = found.stream()
                .map(each -> each.stored().count())
                .distinct()
                .map(id -> index.get(shelf.name(new SharedLayout(id))))
                .filter(Objects::nonNull)
                .toList();
        Iterator<Optional<byte[]>> texts = shelf.read(group, shared);
        shared.forEach(entry ->
                texts.next().ifPresent(text -> layouts.put(entry.count(), Json.BINARY.readValue(text, Layout.class))));
        List<Store.Entry> lost = new ArrayList<>();
        found.forEach(each -> read.next()
                .map(Fact::decode)
                .filter(fact -> layouts.containsKey(fact.layout()))
                .ifPresentOrElse(fact -> facts.put(each.file.path(), fact), () -> lost.add(each.file)));
        lost.sort(Comparator.comparing(Store.Entry::path));
        return lost;
    }

    private void learn(Survey fresh, List<Store.Entry> asked) {
        Map<String, String> versions = new HashMap<>();
        asked.forEach(file -> versions.put(file.path(), file.version()));
        for (List<SurveyedFile> alike : Lists.grouped(fresh.files(), SurveyedFile::layout)) {
            Layout layout = fresh.layouts().get(alike.getFirst().layout());
            double bytes =
                    Math.max(1, alike.stream().mapToLong(SurveyedFile::bytes).sum());
            short[] shares = new short[layout.fields().size()];
            for (int i = 0; i < shares.length; i++) {
                shares[i] = Float.floatToFloat16(
                        (float) Math.min(1000, layout.fields().get(i).bytes() / bytes));
            }
            Layout plain = layout.withFields(field -> field.withCounts(Math.min(1, field.votes()), 0));
            long id = HexFormat.fromHexDigitsToLong(shelf.name(plain).sha256(), 0, 2 * Long.BYTES);
            layouts.put(id, plain);
            for (SurveyedFile file : alike) {
                String fingerprint = file.fingerprint().equals(versions.get(file.path())) ? "" : file.fingerprint();
                facts.put(
                        file.path(),
                        new Fact(
                                id,
                                fingerprint,
                                file.rows(),
                                file.pieces(),
                                file.origin().glimpse(),
                                shares));
            }
        }
    }

    /** The files of one layout. */
    private static final class Alike {
        final int number;
        final double[] bytes;
        int withRows;

        Alike(int number, int columns) {
            this.number = number;
            bytes = new double[columns];
        }

        void add(Store.Entry file, Fact fact) {
            withRows += fact.rows() > 0 ? 1 : 0;
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] += (double) Float.float16ToFloat(fact.shares()[i]) * file.bytes();
            }
        }

        Layout counted(Layout plain) {
            List<Layout.Field> fields = new ArrayList<>();
            plain.fields()
                    .forEach(field ->
                            fields.add(field.withCounts(field.votes() * withRows, Math.round(bytes[fields.size()]))));
            return new Layout(fields, plain.dialect());
        }
    }

    private Survey surveyOf(List<Store.Entry> listing) {
        Map<Long, Alike> groups = new LinkedHashMap<>();
        List<SurveyedFile> files = new ArrayList<>(listing.size());
        for (Store.Entry file : listing) {
            Fact fact = facts.get(file.path());
            if (fact != null) {
                Alike alike =
                        groups.computeIfAbsent(fact.layout(), _ -> new Alike(groups.size(), fact.shares().length));
                alike.add(file, fact);
                files.add(new SurveyedFile(
                        file.path(),
                        file.bytes(),
                        file.modifiedMillis(),
                        fact.fingerprint().isEmpty() ? file.version() : fact.fingerprint(),
                        fact.rows(),
                        fact.pieces(),
                        alike.number,
                        file.origin().withGlimpse(fact.glimpse())));
            }
        }
        return new Survey(
                files,
                groups.entrySet().stream()
                        .map(alike -> alike.getValue().counted(Objects.requireNonNull(layouts.get(alike.getKey()))))
                        .toList());
    }

    /** Each bundle has its files' layouts, since an older one may expire first. */
    private void store(List<Store.Entry> opened, Instant start) {
        Store store = Store.at(root, false);
        SortedMap<Long, Layout> used = new TreeMap<>();
        try (Bundle bundle = shelf.create(group, Scratch.made())) {
            for (Store.Entry file : opened) {
                Fact fact = facts.get(file.path());
                if (fact != null && stoodSince(start, file, store)) {
                    bundle.add(nameOf(file), fact.encode(), fact.layout());
                    used.put(fact.layout(), Objects.requireNonNull(layouts.get(fact.layout())));
                }
            }
            used.forEach((id, layout) ->
                    bundle.add(shelf.name(new SharedLayout(id)), Json.BINARY.writeValueAsBytes(layout), id));
            var _ = bundle.finishOrDrop();
        }
        shelf.compact(group, Scratch.made());
    }

    private boolean stoodSince(Instant start, Store.Entry file, Store store) {
        try {
            String stamp = store.stamp(file);
            return (!file.version().isEmpty()
                            || Origin.hashOf(stamp) == file.origin().stamp())
                    && Stamps.vouchesFrom(start, mounts.placeOf(file.path()), stamp);
        } catch (UncheckedIOException gone) {
            return false;
        }
    }
}
