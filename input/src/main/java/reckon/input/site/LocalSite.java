package reckon.input.site;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import reckon.input.Database;
import reckon.input.Failures;
import reckon.input.Scratch;
import reckon.input.format.FileFormat;
import reckon.input.format.ReadOptions;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Sampler;
import reckon.input.format.Survey;
import reckon.input.pin.TableFile;
import reckon.input.store.FoundFiles;
import reckon.input.store.Glob;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;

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
        return survey(request, () -> {});
    }

    /** @param onFile is told of each file that has been read, by any thread */
    public Survey survey(SurveyRequest request, Runnable onFile) {
        return survey(request, onFile, _ -> {});
    }

    Survey survey(SurveyRequest request, Runnable onFile, IntConsumer room) {
        List<Unreadable> others = new ArrayList<>();
        return Unreadable.unless("", () -> describe(request, list(request, others::add, room), onFile), others::add)
                .orElseGet(() -> new Survey(List.of(), List.of()))
                .after(others);
    }

    /** The files that a survey would describe, which this node may read. */
    List<Store.Entry> list(SurveyRequest request, Consumer<Unreadable> onForeign, IntConsumer room) {
        check(request.root(), request.spec().published(), List.of());
        Store store = stores.apply(request.root(), request.spec().published());
        List<ListedFile> listed = request.listed();
        List<Store.Entry> entries = listed == null
                ? entriesOf(request, store, onForeign, room)
                : listed.stream()
                        .flatMap(file -> Unreadable.unless(
                                file.path(),
                                () -> Failures.reading(file.path(), () -> store.locate(file.entry())),
                                onForeign)
                                .stream())
                        .toList();
        check(request.root(), request.spec().published(), entries);
        return entries;
    }

    /** @param entries some that {@link #list} has given */
    Survey describe(SurveyRequest request, List<Store.Entry> entries) {
        return describe(request, entries, () -> {});
    }

    private Survey describe(SurveyRequest request, List<Store.Entry> entries, Runnable onFile) {
        Store store = stores.apply(request.root(), request.spec().published());
        ReadOptions options = new ReadOptions(request.spec(), database);
        return FileFormat.of(request.spec().format())
                .survey(new FileFormat.Surveying(store, entries, options, request.voters(), database, onFile));
    }

    private List<Store.Entry> entriesOf(
            SurveyRequest request, Store store, Consumer<Unreadable> onForeign, IntConsumer room) {
        if (request.spec() instanceof SourceSpec.TableFiles) {
            return TableFile.entries(store, request.spec().globs());
        }
        Set<String> only = request.only();
        List<Glob> globs = only == null ? Glob.allOf(request.spec()) : Glob.allOf(request.spec(), new TreeSet<>(only));
        List<String> folders = request.folders();
        try {
            return request.spec().published()
                    ? checks.entries(store, request.published())
                    : store.list(
                            folders == null ? globs : globs.getFirst().within(folders),
                            onForeign,
                            new FoundFiles(room));
        } catch (UncheckedIOException e) {
            throw Failures.of(globs + " under " + request.root(), ReckonException.Kind.DATA, e);
        }
    }

    @Override
    public Store.Level levelOf(String root, SourceSpec spec, String folder) {
        check(root, false, folder.isEmpty() ? List.of() : List.of(new Store.Entry(folder, 0, 0, "")));
        return stores.apply(root, false).levelOf(folder, Glob.allOf(spec).getFirst());
    }

    @Override
    public Sample sample(SampleRequest request) {
        return sample(request, _ -> Optional.empty());
    }

    /** The same rows, in a quicker way if the format has one. */
    public Sample sampleOnWorker(SampleRequest request) {
        return sample(request, file -> FileFormat.of(request.pin().format()).sampleQuickly(request, file));
    }

    private Sample sample(SampleRequest request, Function<OpenFile, Optional<Sample>> quick) {
        check(request.root(), request.published(), List.of(request.pin().entry()));
        Store store = stores.apply(request.root(), request.published());
        return Failures.reading(request.pin().file().path(), () -> {
            try (OpenFile file = store.open(request.pin().entry())) {
                return quick.apply(file)
                        .orElseGet(() ->
                                FileFormat.of(request.pin().format()).sample(request, file, () -> databaseFor(store)));
            }
        });
    }

    /** Takes as long as a sample, and is best done before the first is asked for. */
    public void prepareSamples(String root) {
        check(root, false, List.of());
        var _ = databaseFor(stores.apply(root, false)).text("1");
    }

    @Override
    public List<Inspection.Found> inspect(Inspection inspection) {
        return inspect(inspection, () -> {});
    }

    /** @param onFile is told of each step, by any thread */
    public List<Inspection.Found> inspect(Inspection inspection, Runnable onFile) {
        Store store = stores.apply(inspection.root(), false);
        return inspection.answer(store, entries -> check(inspection.root(), false, entries), onFile);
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
