package reckon.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiFunction;
import reckon.sql.Sql;

/** Answers for the folders and buckets that this process can reach. Keep one for the process; it is thread-safe. */
public final class LocalSite implements InputSite, AutoCloseable {
    private static final int MAX_DATABASES = 4;

    private final InputRoots roots;
    private final BiFunction<String, Boolean, Store> stores;
    private final SequencedMap<List<Path>, Database> databases = new LinkedHashMap<>();

    public LocalSite() {
        this(InputRoots.anywhere());
    }

    public LocalSite(InputRoots roots) {
        this(roots, Store::at);
    }

    LocalSite(BiFunction<String, Boolean, Store> stores) {
        this(InputRoots.anywhere(), stores);
    }

    private LocalSite(InputRoots roots, BiFunction<String, Boolean, Store> stores) {
        this.roots = roots;
        this.stores = stores;
    }

    @Override
    public Survey survey(SurveyRequest request) {
        check(request.root(), request.spec().published(), List.of());
        Store store = stores.apply(request.root(), request.spec().published());
        List<Glob> globs = Glob.allOf(request.spec());
        List<Store.Entry> entries;
        try {
            entries = store.list(globs);
        } catch (UncheckedIOException e) {
            throw Failures.of(globs + " under " + request.root(), 1, e);
        }
        check(request.root(), request.spec().published(), entries);
        Database database = databaseFor(store);
        ReadOptions options = new ReadOptions(request.spec(), database);
        return switch (request.spec().format()) {
            case PARQUET -> new ParquetSurvey(store, options, database).of(entries);
            case CSV -> new CsvSurvey(store, options, database).of(entries);
        };
    }

    @Override
    public Sample sample(SampleRequest request) {
        check(request.root(), request.published(), List.of(request.pin().entry()));
        Store store = stores.apply(request.root(), request.published());
        Path target = Scratch.newPath(".parquet");
        Path spare = Scratch.newPath(".csv");
        return Failures.reading(request.pin().file().path(), () -> {
            try (OpenFile file = store.open(request.pin().entry())) {
                databaseFor(store)
                        .rows("COPY (" + Sampling.query(request, file, spare) + ") TO " + Sql.literal(target.toString())
                                + " (FORMAT parquet, COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0)");
                return new Sample(Files.readAllBytes(target));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                Scratch.delete(target);
                Scratch.delete(spare);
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
            roots.check(root, entries.stream().map(Store.Entry::path).toList());
        }
    }

    /** Each database is confined to one root, and starting one takes as long as a whole sample. */
    private synchronized Database databaseFor(Store store) {
        List<Path> folders = store.folders();
        Database database = databases.computeIfAbsent(folders, Database::new);
        databases.putLast(folders, database);
        if (databases.size() > MAX_DATABASES) {
            databases.pollFirstEntry().getValue().close();
        }
        return database;
    }

    @Override
    public synchronized void close() {
        databases.values().forEach(Database::close);
        databases.clear();
    }
}
