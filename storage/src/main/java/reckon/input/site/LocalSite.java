package reckon.input.site;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import reckon.input.Database;
import reckon.input.Failures;
import reckon.input.catalog.PublishedChecks;
import reckon.input.catalog.ReadOptions;
import reckon.input.scan.Sampler;
import reckon.input.store.Glob;
import reckon.input.store.InputRoots;
import reckon.input.store.OpenFile;
import reckon.input.store.Scratch;
import reckon.input.store.Store;
import reckon.input.table.TableFolder;
import reckon.plan.ReckonException;

/** Answers for the folders and buckets that this process can reach. Keep one for the process; it is thread-safe. */
public final class LocalSite implements InputSite, AutoCloseable {
    private static final int MAX_DATABASES = 4;

    /** Refuses an input, or some of its files, that may not be read. */
    private final BiConsumer<String, List<Store.Entry>> guard;

    private final BiFunction<String, Boolean, Store> stores;

    /** For options and schemas. It is apart from those of the samples, which may use up their memory. */
    private final Database database = new Database(List.of(Scratch.FOLDER));

    private final SequencedMap<List<Path>, Database> databases = new LinkedHashMap<>();

    private final PublishedChecks checks = new PublishedChecks();

    public LocalSite() {
        this(InputRoots.anywhere());
    }

    public LocalSite(InputRoots roots) {
        this(roots::checkEntries, Store::at);
    }

    /** For files that the node has made up itself to warm up on. They lie in its own folder, which no run may read. */
    public static LocalSite ofMadeUpFiles() {
        return new LocalSite((_, _) -> {}, Store::at);
    }

    public LocalSite(BiFunction<String, Boolean, Store> stores) {
        this(InputRoots.anywhere()::checkEntries, stores);
    }

    private LocalSite(BiConsumer<String, List<Store.Entry>> guard, BiFunction<String, Boolean, Store> stores) {
        this.guard = guard;
        this.stores = stores;
    }

    @Override
    public Survey survey(SurveyRequest request) {
        List<Unreadable> failure = new ArrayList<>();
        return Unreadable.unless("", () -> describe(request), failure::add)
                .orElseGet(() -> new Survey(List.of(), List.of(), failure));
    }

    private Survey describe(SurveyRequest request) {
        check(request.root(), request.spec().published(), List.of());
        Store store = stores.apply(request.root(), request.spec().published());
        List<ListedObject> listed = request.listed();
        List<Unreadable> foreign = new ArrayList<>();
        List<Store.Entry> entries = listed == null
                ? entriesOf(request, store, foreign::add)
                : listed.stream()
                        .map(object -> new Store.Entry(object.path(), object.bytes(), 0, object.version()))
                        .toList();
        check(request.root(), request.spec().published(), entries);
        ReadOptions options = new ReadOptions(request.spec(), database);
        Survey survey = switch (request.spec().format()) {
            case PARQUET -> new ParquetSurvey(store, options, database).of(entries);
            case CSV -> new CsvSurvey(store, options).of(entries);
        };
        return survey.after(foreign);
    }

    /** The objects that a survey of input in a bucket would describe. */
    List<ListedObject> list(SurveyRequest request, Consumer<Unreadable> onForeign) {
        check(request.root(), false, List.of());
        List<Store.Entry> entries = entriesOf(request, stores.apply(request.root(), false), onForeign);
        check(request.root(), false, entries);
        return entries.stream()
                .map(entry -> new ListedObject(entry.path(), entry.bytes(), entry.version()))
                .toList();
    }

    private List<Store.Entry> entriesOf(SurveyRequest request, Store store, Consumer<Unreadable> onForeign) {
        if (request.spec().isTable()) {
            return TableFolder.entries(store, request.spec().globs());
        }
        List<Glob> globs = Glob.allOf(request.spec());
        try {
            return request.spec().published()
                    ? checks.entries(store, request.published())
                    : store.list(globs, onForeign);
        } catch (UncheckedIOException e) {
            throw Failures.of(globs + " under " + request.root(), ReckonException.Kind.DATA, e);
        }
    }

    @Override
    public Sample sample(SampleRequest request) {
        check(request.root(), request.published(), List.of(request.pin().entry()));
        Store store = stores.apply(request.root(), request.published());
        return Failures.reading(request.pin().file().path(), () -> {
            try (OpenFile file = store.open(request.pin().entry())) {
                return new Sampler(request, file, databaseFor(store)).take();
            }
        });
    }

    @Override
    public List<Inspection.Found> inspect(Inspection inspection) {
        Store store = stores.apply(inspection.root(), false);
        return inspection.answer(store, entries -> check(inspection.root(), false, entries));
    }

    /** Before the first byte is read, since even an error can quote a file. The warehouse needs no root. */
    private void check(String root, boolean published, List<Store.Entry> entries) {
        if (!published) {
            guard.accept(root, entries);
        }
    }

    /** Each database is confined to one root, and starting one takes as long as a whole sample. */
    private synchronized Database databaseFor(Store store) {
        List<Path> folders = store.folders();
        Database confined = databases.computeIfAbsent(folders, _ -> new Database(Sampler.settings(folders)));
        databases.putLast(folders, confined);
        if (databases.size() > MAX_DATABASES) {
            databases.pollFirstEntry().getValue().close();
        }
        return confined;
    }

    @Override
    public synchronized void close() {
        database.close();
        databases.values().forEach(Database::close);
        databases.clear();
    }
}
